# When all disks filled together, most hubs turned provisional

Status: fixed

**Found by** a review of 0.3.

**How it showed.** Nothing could be saved any more, and most hubs could not prove either.

**Cause.** Each hub stopped a few records short of another. Peers listed those records, so a proof needed them, and a full hub pulled nothing.

**Fix.** Units are turned away 16 MiB before writes stop, by the room of the least of the hubs that are about alike. If something else fills the disks, a full hub still pulls while other hubs are full and too few are left to save, into half of its low space and three quarters of its reserve file. My first condition was only that too few could save. A full hub that had just started then pulled before its peers had linked, which `VerdictsTest` caught.

**Test.** `SharedRoomTest.disksThatFillAtOneStrokeUnderLoadLeaveEveryHubComplete`.
