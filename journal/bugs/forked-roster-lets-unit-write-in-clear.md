# While the roster is forked, a sealed kind is written in the clear

**Found by** the script `privacy/forked-roster-lets-unit-write-in-clear`.

**How it showed.** A unit that returned during a fork wrote a name in the clear, though both branches had sealed its kind.

**Cause.** A hub with a forked roster sent units none of it.

**Fix.** It sends what all branches share, and each branch as far as its last protection. The shared part alone would leave the same leak for a kind that only one branch seals. A unit that follows one branch refuses a kind that another protects more.

**Test.** `ProtectionInAForkTest` and `ForkedProtectionTest`.

**Cost.** That refusal lasts until the fork is resolved.
