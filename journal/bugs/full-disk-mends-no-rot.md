# A hub whose disk is full does not mend rot

Status: fixed

**Found by** the independent test of hubs at f41f734, as a lead.

**How it showed.** In the simulator, one flipped bit on a full disk left the hub with no claim for 300 s, until the test
gave up.

**Cause.** `Puller` neither asked for nor took anything while the disk refused records, though a good copy is written in
place and needs only a batch of some 80 bytes.

**Fix.** Such a hub still pulls its damaged ranges, and nothing else, while under 16 MiB wait for the disk.

**A wrong guess.** We first left this open, fearing that on a disk that fails writes the hub would call a log mended while
the copy was only in memory. It does not: `CurrentStanding` keeps a log damaged until the repair is synced.

**Tests.** `DiskFaultsTest.aHubWhoseDiskIsFullMendsRotAndProvesAgain`, and `aGoodCopyThatTheDiskHasNotTakenMendsNothing`
for the fear.
