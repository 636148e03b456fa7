# A unit waits at a mute hub

Status: open

**Found by** the testing of build `1265a47b`. No record of the run was kept.

**How it shows.** A unit can wait about 25 s at a hub that takes its bytes and never answers. Its records stay in the outbox.

**Cause.** Not traced. It may be that of [the link that is never used again](good-link-never-used-again.md).

**Test.** None in the repository.
