# A stream of changes could be silent for over 30 s

Status: fixed

A lead from the independent test of readers at f41f734, read in the code and not seen.

**Cause.** The heartbeat came after a number of polls, and a poll can wait for a proof or the index. The manual
tells a follower to connect again after 30 s of silence, so it would have done so needlessly. No record was at risk.

**Fix.** The heartbeat is due after 10 s on the monotonic clock.

**Test.** None of its own: it would need a wall-clock bound.

The same lead had not tried `Last-Event-ID`, or cursors too long for a URL. `DashboardTest` resumes by that
header, and the Java client sends every cursor as a body, so each of its tests takes that path. Another lead
found the advice for an Ed25519 API key circular. It now asks for an RSA or EC key.
