# A test wanted a hub to be lost, though its old disk lacked nothing

Status: fixed

**Found by** `ScenarioRunTest.everyRecordIsSavedThroughFaultsAndNothingIsLeftBehind`, once, on a busy machine. h0's disk is copied at second 3, it is down from 5 to 6, and it starts from the copy at 8.
Its log showed two starts of the three, and never said that it was lost.

**Cause.** The fault was the test's. `HubKeeper` freezes the hub while it copies and syncs the disk, and wakes it only if the next event is not yet due. If the syncs last past second 8, the hub is killed
while still frozen, and its second start is left out. The copy is then its newest disk, and it is right not to be lost. `FaultPlays` played again only if the test's own process had stalled,
which a slow disk or a starved hub does not bring about.

With 6 s added to one `fsync` of the copy, the run gave a log of the same shape, with two starts and no loss, and broke no promise. So did 4a2463d3, from before the latest changes.
The data of the failed run was gone, so that this is what happened there is inferred from its log.

A wrong guess was that the run, which took 75 s, had been the stretched one. Its first h0 never linked with h4, which it can from second 0 to the partition, and logged no cover read. That fits a first play better.

**Fix.** `RollbackWatch` keeps the number of records that the hub has made durable in the lab's meters, and logs how many of them it lacks when it starts. It uses neither `last-write` nor the peers, which are
what is tested. The test needs both that line and the hub's own. With the first alone it fails at once, even after a stall, which used to earn another play. Without the first it plays again, further apart, and fails after the third play.

| Option | Why not |
|---|---|
| Play again whenever the hub is not lost | It would hide a hub that misses an old disk only at times |
| Compare the bytes of the copy and the disk | A hub that is killed in a sync leaves bytes that it never knew to be durable, and need not miss them |
| Count the starts in the log | The first life may write after the copy, and the second may listen before it has synced |

**Test.** The same one. It passes with that slow `fsync`. With both of the hub's checks for an old disk taken out it failed, with 59 records taken back and no loss.
