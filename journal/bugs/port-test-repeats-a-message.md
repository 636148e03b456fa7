# `PortTest` failed now and then, as its last message could be a repeat

Status: fixed

**Found by** a run of CI on a busy machine. The bug was in the test.

**How it showed.** After the port had been emptied, one more message was not taken: 130,563 before and after. It did not show again in 120 runs.

**Cause.** The test took the count of messages taken for the number of the first that was dropped. Between hubs, messages are delivered in any order: of 0, 2 and 2,
two are taken. The port is behind at 130,562 of these messages, and lets one more in while it turns a packet into a message. If that is number 130,563, the test's last
message repeats it. That fits the count, but the run left no trace to prove it.

**Fix.** The whole last round is sent again. A first fix sent a new message, and a review found that weaker. The load and the bounds are the same.
