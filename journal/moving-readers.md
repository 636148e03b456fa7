# Moving a reader to another hub

## Finding the hubs

| Option | Why not |
|---|---|
| The user lists URLs and certificates | Sixty of them, and stale after each change |
| API addresses in the roster | Each renewed certificate needs the authority |
| Each hub signs its API's address, and peers pass it on | By default that is a loopback port, so a remote reader finds nothing |
| **Serve the API at the roster's port too, under the roster's key (chosen)** | Strangers reach the HTTP parser there, within the bounds of [any stranger](strangers.md). Every request needs a cluster token |

The node's loop does the handshake and hands the channel to the API's loop. Each reply has a digest of the hubs in service, so a reader fetches the roster only when that changes.

## When to move

A timeout that spares a long query is too long for a frozen hub. Plain hedging would run each heavy query at several hubs, just when they are busy. So after 1 s the reader sends a small probe, and asks
the next hub only if that fails or nothing comes for another second. The first request goes on, so a false alarm on a slow link costs one request more. For a fresh read the probe is a short fresh read,
since a hub that is cut off is healthy and would hold the request to its end.

A stream is probed only after 6 s, when its heartbeat is late. Probing after 1 s would move it sooner, but a thousand followers would each open a second connection after every record.

A 4xx is final. Or else a revoked token would search the cluster for a hub that has not heard.

## Not going back

The first plan was a fresh read at each new hub. That gives all saved records, but a hub that is cut off with a unit shows records that no other has, and the next hub's answer would be `complete`
without them. So a lasting client keeps the frontiers that it was shown, and compares. Staying `provisional` until the records come would never end if hub and unit were both destroyed, so after 30 s they are only
named. No test covers that second stage. The client does not check those proofs, so a lying hub can make it name records that do not exist.

This costs a proof patch with each read. With 15,000 units enrolled and idle, a read took 16 to 22 ms against 3 to 9 with a hub's own token, on a busy machine. The frontier has since been cached
by its proof, and that was not timed again. One run of the command skips all this, as its first proof would be over 1 MB.

A page's cursor names a proof that only one hub has. With the frontier, any hub can go on from its place. A decision's reads must all be one hub's, so the client reports the loss as a 410,
on which `decide` already started again.

## Measured

`bench/failover/Failover.java` runs six real hubs, with a writer and every reader at the same home. The table has the longest time between two good answers, in seconds, from the fault on.
No read failed, no sum went back, and no feed skipped or repeated, in ten faults and 1,316 records. Other work shared the 32 cores, so these are upper bounds. All links were loopback.

| Reader | Killed, load 36 (2 runs) | Paused, load 36 (2) | Killed, load up to 208 (3) | Paused, load up to 208 (3) |
|---|---|---|---|---|
| Java, plain | 0.2 to 0.5 | 2.0 to 2.5 | 0.3 to 0.7 | 2.0 to 2.2 |
| Java, fresh | 0.2 to 0.4 | 2.1 to 2.2 | 0.3 to 1.5 | 2.2 to 2.3 |
| A unit's `/v1/decide` | 0.3 to 0.6 | 2.1 to 2.3 | 1.1 to 2.0 | 2.7 to 3.5 |
| Java, stream | 0.5 to 0.6 | 6.8 to 7.2 | 0.6 to 1.6 | 7.0 to 7.4 |
| `query --follow` | 0.5 to 0.6 | 6.7 to 7.3 | 1.7 to 3.3 | 3.5 to 7.6 |
| A whole run of `query`, with the JVM's start | 2.3 to 4.0 | 3.9 to 4.2 | 5.7 to 8.1 | 6.3 to 10.1 |

Each run of the command tries its home first, so it pays for a frozen one every time.
