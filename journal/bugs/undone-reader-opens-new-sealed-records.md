# A reader whom a fork undid opens new sealed records

**Found by** a tester's script, `undone-reader-opens-new-sealed-records`.

**How it showed.** Its key opened records that were written after `resolve-fork`, and after its own revocation.

**Cause.** Adding a reader wraps the present key, and the kept branch went on using it.

**Fix.** The key is replaced if any branch gave it to someone who is no reader.

**Test.** `ForkResolutionTest.aKeyThatAnAbandonedBranchGaveAwayIsReplaced`.

**Cost.** One rotation.
