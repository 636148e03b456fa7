# A change of hubs held up a revocation that was signed before it

Status: fixed

**Found by** [a trial of the roster's fixes](../trial-of-recovery-and-guards.md), with a script of this name.

**How it showed.** With two of five hubs down, a unit was revoked and then those hubs were retired, offline and into one file. `submit` refused all of it, and the stolen unit saved another report.

**Cause.** [An interim branch](../interim-roster.md) was made only for revocations after the change that waits, and `submit` published a whole branch or nothing.

**Fix.** If the part before that change has a revocation that the hub lacks, `submit` publishes that part, and exits with 3. It needs no second branch.

**Cost.** A second `submit` of that file exits with 1 until the hubs are back. The part is not published if the file changes the authority's keys later on, since its signature would bring those past their guard.

**Test.** `SigningTest.revocationsPassChangesOfHubsInWhateverOrderTheyWereSigned`, with `ur`.
