# A hub with a backlog of photos dies at every start

Status: fixed

**Found by** a tester's script, `hub-with-a-backlog-of-photos-dies-at-every-start`.

**How it showed.** A hub held an unsent record of 1 MB from each of 1,500 units. Whenever it started and reached a peer, it ran out of heap before it had sent one.

**Cause.** A log that had to read its records went to the back of the line when they came. So every log was read before any was sent, and what was read had no budget.

**Fix.** A log keeps its place in line while it reads, so what was read is sent first. If unsent runs still come to 96 MiB, other logs drop theirs, which the disk has.

**Cost.** None was measured.

**Test.** `UnsentMemoryTest.whileItPassesThemOnAfterARestart`.
