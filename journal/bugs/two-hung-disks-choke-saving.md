# Two hung disks choke saving

Status: open

**Found by** the script `service/two-hung-disks-choke-saving`, on release 0.4.0.

**How it shows.** Five hubs with `f` = 2 save ever less while two disks hang. If those two hubs are killed, saving keeps up.

**Cause.** `LinkState.paceQueueMillis` ignores the slowest three tenths of the hubs, whatever `f` is. So the second hung hub sets the pace.

**Test.** None in the repository.
