# A full log pipe stopped a hub, while /health said 200

Status: fixed

**Found by** the script of this name.

**How it showed.** With 64 KiB unread on its standard error, a hub answered no read, and stopped saving at its next line about a link.

**Cause.** The threads that serve reads and run the protocol wrote their own log lines. `muster unit` did the same. `/health` asked only whether the hub had ever started.

**Fix.** Both standard streams of both programs go through a queue of 1 MiB, which drops whole lines and later says how many. A queue in the log handler alone would have left the line that announces the hub, and the error at its exit, to block. The JVM's own log is asynchronous. `/health` now makes a real read, at most once a second, and also fails if the protocol has published nothing for 10 s or the disk hangs or fails. A disk that is only full does not fail it, or a load balancer would take away every hub just when reads are all that is left.

**Test.** `ServiceProcessTest.withFullLogPipesTheySaveReadAndStop`, `QueuedOutputTest`, `HealthRouteTest`, and `SharingProofsTest.aHubServesOnAFullDiskButNotOnAFailingOneOrWithItsProtocolStopped`.
