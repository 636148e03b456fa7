# One thin hub sets the pace of every backlog

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** With one downlink of 512 kbit/s among five hubs, a backlog of 20 MB was let in at tens of
records a second.

**Cause.** Backlogs were paced by the worst downlink of all hubs that take pushes, which kept that hub's queue
too short for it ever to be left behind.

**Fix.** Backlogs go by the same hubs as live records, which leaves out the slowest three tenths. They still
give way at a shorter queue.

**Test.** `IntakeControlTest.theSlowestThreeTenthsDoNotSetThePaceOfBacklogs`, which fails without the fix.
The older `backlogsGiveWayToAQueueAtOneOtherHub` asserted the bug, against the manual; it now has the same bound
with four slow hubs of ten. `DamagedLinksTest.oneThinHubDoesNotSetThePace` passes without the fix too, though
with five hubs its slowest save fell from 6.8 s to 1.8 s. The script exits with 0.

**Cost.** While a backlog goes in, a thin hub falls behind, and is `provisional` until it has pulled it.
