# J36: three unexplained observations on older builds

Status: not a bug

None has logs, and none was seen again. This is what the code says of each.

| Seen | Likely cause |
|---|---|
| A cut-off hub accepted 100 records a second for 6 s, and then 3,500 | A hub takes a silent link for dead after 7 s. Until then it counts on saving, and paces a backlog by links that no longer drain. Nothing is refused. A longer stall of this kind was real, and is [mended](faded-link-leaves-uplink-at-floor.md) |
| An overloaded cluster saved almost nothing for 35 s, on a quarter of its cores | Other work on those cores was suspected at the time. The flow control of that build has since been replaced. `TimedRunTest.hubsThatAreShortOfCpuUseAllTheirCoresAndSaveLate` shows today's |
| A paused hub exited with 0 as the shell that had started it ended | A stopped process whose group is orphaned is sent SIGHUP and SIGCONT, and the JVM then runs the hub's orderly stop |
