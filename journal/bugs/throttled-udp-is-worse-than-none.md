# Throttled UDP was worse than none

Status: fixed

**Found by** the script `throttled-udp-is-worse-than-none`. Each hub's network lets out 50 datagrams a second, and any amount of TCP. Saving fell ever further behind 300 records a second. With UDP blocked, the same hubs kept up.

**Cause.** `PathFinder` left UDP only for a black hole, and never compared what the two carriers deliver.

**Fix.** `CarrierChoice`. A path under 1 MB/s that has kept messages waiting for two spells tries its TLS connection for two more. It stays if half as much again arrives, or if as much arrives and nothing waits. It tries UDP again after 30 s, and that time doubles up to ten minutes.

| Option | Verdict |
|---|---|
| Leave UDP when it loses much | Not built. TCP is far worse at 20% random loss, and a shaper loses nothing once the pacer has found it |
| One trial for the whole node | Not built. A throttle may be at one peer. Paths that share one start their trials together anyway |
| Spells of 8 round trips | The pacer had not grown by the end of the trial at 300 ms, and the hub delivered 215 of 400 kB/s. They are 16 |
| Spells by the round trip during the trial | A slow connection lengthened its own trial: 47 of 300 s were spent in it |
| End a trial after two probe timeouts | Throttled acknowledgments ended good trials on near paths. It takes the 2 s of a black hole now |

**Cost.** While the throttle lasts, each return to UDP slows saving for about five seconds. A link that is simply full spends under a tenth of its first five minutes in trials, and less later. The timed simulator sends both carriers' packets the same way, so it does not show what a trial costs on a lossy link.

**Test.** `ThrottledUdpTest`, and the script.
