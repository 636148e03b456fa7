# The latency gate's sample was too small for its bounds

`LatencyGateTest` failed `peak` (304 ms against 300) and `hub-dies` (310.005 against 310) after the release level and confirmations came in. Neither sends
anything in those scenarios. The first guess was a new message on the wire, but the wire bytes were the same to two places.

The gate took the median p99 of nine seeds. One seed's p99 has a deviation of 55 to 80 ms, so any change of bytes draws nine new values. Both versions were
played with seeds 1 to 81:

| Scenario | Code | Median p99, seeds 1 to 9 | Seeds 1 to 81 | Mean | Nine seeds drawn at random fail the gate |
|---|---|---|---|---|---|
| `peak` | 0833b67e | 289 | 284 | 296 | 32% |
| `peak` | With both changes | 304 | 291 | 299 | 38% |
| `hub-dies` | 0833b67e | 270 | 285 | 323 | 26% |
| `hub-dies` | With both changes | 310 | 278 | 314 | 21% |

So unchanged 0.3 passed by luck, and the two versions cannot be told apart: the error of such a median is about 8 ms.

Those two scenarios now take the median of 81 seeds, the old nine among them. **No bound moved.** A true median over the bound is caught more often than
before. A true median of 290 will still fail about one change in ten, and the cure for that is a shorter tail, not a wider bound.
