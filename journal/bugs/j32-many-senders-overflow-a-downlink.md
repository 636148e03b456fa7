# Many senders overflow one downlink

Status: open

Recorded in [transport-and-the-rfcs.md](../transport-and-the-rfcs.md).

**How it shows.** In the timed simulator, four donors behind which a hub has 64 kbit/s keep its queue full and
lose packets all the time. The hub now catches up all the same, in 2.5 times the link's least time.

**Cause.** As recorded there: timeouts shrink no window. No window falls below four packets either, which is
more than such a link holds.

**Fix.** None was tried.
