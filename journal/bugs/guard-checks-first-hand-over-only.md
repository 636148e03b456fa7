# `submit` checks only the first hand-over in a file

Status: fixed

**Found by** the independent test of the operator's tools, as a lead from the code.

**How it showed.** With one of four hubs dead, one file had `--crashes 0` and then that hub's retirement. The first hand-over finished.
The second needed all four hubs, and saving stopped.

**Cause.** The guard looked at the present epoch alone.

**Fix.** It checks every epoch that must hand over. A hub that the file adds counts, since it can be started later, unless the file also retires it.
A file with a forced change is still not checked, since it must be possible to submit it at a retired hub that reaches nobody.

**Hung disks,** the lead's other half, were [already fixed](hung-disk-hides-from-alerts.md). With one file system frozen in an idle cluster, a peer showed it after 14 s, and `submit` refused.
Before that, a hang cannot be told from a slow write. A hub can fail just after the check in any case.

**Test.** `OperatorTrustTest.everyHandOverInAFileMustBeAbleToFinish`, which failed without the fix.
