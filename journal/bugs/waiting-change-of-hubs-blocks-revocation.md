# A change of hubs that had to wait held up a revocation

Status: fixed

**Found by** a script of this name, on the programs of 0.5.0.

**How it showed.** Two hubs were retired offline while too few were up for a hand-over. `submit` then refused a stolen unit's revocation too, and the unit went on saving.

**Cause.** The roster is one log, and a file was published whole or not at all.

**Fix.** The file also has [an interim branch](../interim-roster.md) with the revocations, which `submit` publishes if the whole must wait.

**Cost.** One more record in the roster, and a file of twice the size. If the interim branch is used, proofs carry both.

**Test.** `SigningTest.revocationsPassAChangeOfHubsThatWaitsAndItFollowsWithNoForce`.
