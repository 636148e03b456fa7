# A unit has no disk quota at a hub

Status: open

A fix that each hub applies by itself was built and failed. One that works is a quota in the roster, which is a new feature.

**Found by** the project's own journal.

**How it shows.** One unit can fill the disks, and then no unit saves. Space that is used beyond a gap is never given back.

**Cause.** Nothing limits what an enrolled unit writes.

**The attempt.** A hub turned a unit away once it had stored 16 times as much of that log as it had room left. That needs no setting and no new format, and leaves a seventeenth
of the disk to others. Five simulated hubs had room for 400 records each. One unit wrote 600, and another then wrote one:

| Disks | Today | With the attempt |
|---|---|---|
| All alike | 390 of the first unit's at each hub; the other's is not saved | 368 at each; the other's is saved |
| One hub has a fifth more room | 468 there and 390 elsewhere; not saved | 442 there and 390 elsewhere; not saved |

A unit that is turned away tries the next hub, and so finds the roomiest. That hub's pushes fill the rest. Real disks are never all alike, so the rule would seldom help, and it always breaks
promise 5 for a cluster with one large writer. It was not kept.

**Why no hub can do it alone.** To keep room, the smaller hubs would have to refuse those pushes too, each at its own limit. Some records could then be saved by the `W` roomiest hubs, and the others could never
hold them, nor be complete. So the limit must be the same everywhere, and only the roster can say it.

**What holds.** Nothing is lost, since a full hub refuses and records stay in their outboxes. MusterDiskFilling warns a day ahead. A full hub [still takes a change of the roster](full-retired-hubs-prove-stale.md), so such a unit can be revoked.

**Test.** `OverloadTest.aUnitThatWritesMoreThanTheDisksHoldLeavesRoomForOthers`, expected to fail.
