# Two hung disks choke saving

**Found by** the script `service/two-hung-disks-choke-saving`, on release 0.4.0.

**How it shows.** Five hubs with `f` = 2 save ever less while two disks hang. If those two hubs are killed, saving keeps up.

**Cause.** `LinkState.paceQueueMillis` ignores the slowest three tenths of the hubs, whatever `f` is. So the second hung hub sets the pace.

**Fix.** The pace also ignores as many slow hubs as saving and proving can both do without. And a hub whose disk has hung for 10 s stops its pushes, as a full one does, so any number of hung hubs then cost what dead ones do.

**Test.** `OverloadTest.hungDisksCostSavingNoMoreThanDeadHubs` and `LinkMonitorTest.slowHubsSetThePaceOnlyIfSavingOrProvingNeedsOne`.

**Cost.** In overload, up to `f + b` hubs may fall behind and turn provisional, where three tenths could.
