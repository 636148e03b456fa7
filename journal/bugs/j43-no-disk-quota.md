# A unit has no disk quota at a hub

Status: open

Found by the repo's own journal.

**How it showed.** One unit can fill the disks, and space that is used beyond a gap is never given back.

**Cause.** Nothing limits what an enrolled unit writes.

**Where it stands.** A quota is a new feature, and was not attempted. No hub can apply one of its own accord: every hub must
hold every saved record to be complete, so the limit would have to be in the roster, and the same at all. Nothing is lost
meanwhile, since a full hub refuses and records stay in their outboxes. Revoke such a unit.

**Test.** `OverloadTest.aUnitThatWritesMoreThanTheDisksHoldLeavesRoomForOthers`, expected to fail.
