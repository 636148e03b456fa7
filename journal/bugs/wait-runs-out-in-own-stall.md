# A wait ran out while its own process was stopped

**Found by** running the Java tests with their JVM stopped for 7 to 14 s at random. See [stalled tests](../stalled-tests.md).

**How it showed.** In `DoubtsTest`, `verify --audit` said that a sound hub "cannot show that it is current". In `MovingReadersTest`, `append --wait 60s` gave
up before its unit had left a hub that was cut off.

**Cause.** Waits went by the monotonic clock, which runs on while a process is stopped. The waiting thread then wakes with its time used up, before any other
has read the answer from its socket. Several waits are fixed at 5 or 10 s, such as those of `export`, `roster set --writes` and an audit, so no option helped.

**Fix.** `RunningClock` leaves out stalls: a thread ticks it four times a second, and a longer gap counts as half a second. It times a hub's waits for a proof,
its index and its first view, a unit's `Deadline`, a reader's choice of hub, and the `--wait` of writes and of `roster submit`. Ages never go by it.

**Test.** `RunningClockTest`, in virtual time. No test in CI stops a process to show that each of those waits uses it.

**Cost.** One sleeping thread in each process. A command that was stopped may return later than its `--wait`, by the length of the stall.
