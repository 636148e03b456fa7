# A refill kept room back as new files do

**Found by** a reading of [the fix for films in a partition](split-with-films-fills-disks.md). It was in no release.

**How it showed.** An emptied hub reported each share that it got back as new. By the code, with a peer away, it then kept as much room again back, and refused units' records and spare shares early.
A file that was short of `Q` was still mended, since a restoring offer passes every limit.

**Cause.** A repair was offered with the same message as an upload, since hubs of 0.4.0 know no other.

**Fix.** A repair has an offer of its own, which keeps no room back. It goes only to a hub whose certificate names this release.

**Test.** `ShareRoomTest.sharesThatARefillOrANewCodingBringsAreNotReported`.

**Cost.** One new message. During an upgrade, a repair between hubs of different releases still counts as new.
