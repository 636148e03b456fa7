# Two changes of hubs held up a revocation, once a token was revoked too

Status: fixed

**Found by** [a trial of the roster's fixes](../trial-of-recovery-and-guards.md), with a script of this name.

**How it showed.** With two of five hubs down, each was retired offline. A stolen unit was revoked, and then its token, as the guide says. `submit` refused the newest file, and the unit saved another report.

**Cause.** The authority guessed which change waits. With no hub or proof it took the last, so [the interim branch](../interim-roster.md) had the first, which waited too.

**Fix.** The file has a branch for each change that may wait, and `submit` takes the earliest that the hub can publish.

**Cost.** A file can hold the roster five times, since there are at most four such branches. With more changes waiting than that, sign the last revocation with `--hub` or `--seen`.

**Test.** `SigningTest.revocationsPassChangesOfHubsInWhateverOrderTheyWereSigned`, with `raut`.
