# A new cluster never saved if each data/ was a disk of its own

Status: fixed

**Found by** the script of this name.

**How it showed.** Every hub started lost, and waited for the others.

**Cause.** The mount hid `data/first-start`. The hidden marker was a hazard too: had the mount later failed, a hub that had run would have found it.

**Fix.** The marker lies beside `data/`, and still goes with the first commit, before anything is signed. A hub that has run is thus lost on any empty disk. A copy of a folder that never ran is still held back by `Newcomer`. At first I let a missing `data/` pass for new as well. Two tests of forced changes showed that 0.3 called such a hub lost, so now it is lost again, and a placeholder keeps `data/` from being dropped by tools that copy no empty folders.

**Test.** `ServiceProcessTest.anEmptyDiskIsNewAtTheFirstStartAndLostAtAnyOther`.
