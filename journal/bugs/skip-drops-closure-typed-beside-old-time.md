# `--older skip` dropped a closure that another clerk had typed beside the old time

Status: fixed

**Found by** `RoadsModelTest`, habit `DRAFTS`, seeds 126 and 284.

**How it showed.** One unit reported R1 open. A clerk at another then changed the list's row to closed, left its time as it was, and imported it. The first unit imported the next version with `--older skip`. The row was left out with nothing listed, and the road was open.

**Cause.** The row was the same as in the last version, so its time was believed. But earlier versions showed that its value had changed under that time.

**Fix.** Such a row, if another unit wrote it last, is treated as one with no time: the first import that leaves it out lists it.

**Test.** `VersionCheckTest.norIsOneThatAnotherClerkTypedBesideTheOldTime`.
