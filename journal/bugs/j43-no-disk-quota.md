# A unit has no disk quota at a hub

Status: open

Found by the repo's own journal.

**How it showed.** One unit can fill the disks, and space that is used beyond a gap is never given back.

**Cause.** Nothing limits what an enrolled unit writes.

**Where it stands.** A quota is a new feature, and was not attempted. Revoke such a unit.

**Test.** None.
