# A hand-over of shares does not end after the new hubs had old disks

Status: open

**Found by** `muster sim --seeds 9420571 --erasing --granting --attaching`. It has not been seen on real processes.

**How it shows.** A cluster changes to two hubs, and each is then started from an old disk. The hand-over is still under way three minutes after the last fault. No change was forced.

**Cause.** Not traced, and no fix was tried. The seed also fails on a build from before [the fix for returned hubs](returned-hub-is-awaited-for-ever.md).

**Test.** `SimulationTest.aHandOverOfSharesEndsAfterBothNewHubsHadOldDisks`, which is expected to fail.
