# A node that is short of CPU takes its uplink for a trickle

Status: fixed

**Found by** tracing [`refused_in_partition`](refused-in-partition.md) in `island-lost.json`, on three cores, with a private build that logged each round of `UplinkRate`.

**How it showed.** Before the load began, one round with a delay of 33 ms cut `h4` from 3,761 to 21 kB/s, on a link of 3,750. It stayed under 90 kB/s for 36 s.

**Cause.** A packet is stamped, and its thread then waits for a core. That delay is on every path, so it looks like a full uplink. The rate is cut to what was delivered, which at a quiet node is next to nothing.
Growth then starts at 1.5% a round, and each further pause starts it again. The old rule for pauses guessed from the delay alone, and excused one short pause in 4 s, and only near the peers.

**Fix.** The node need not guess, since it knows when it asked to be woken. `Lateness` keeps the longest wait of the last two rounds, and a delay that this explains is no queue.
It is believed all the same if a fifth of the round's bytes were lost, since a thin link's buffer may be shorter than the pauses. Hubs and units share this code.

The trace had 93 rounds with a delay, of which the rule excuses 58. In the other 35 the hub was sending about 1 MB/s or more, and 29 of those were at the three hubs with thin links.

| Option | Result |
|---|---|
| Regrow quickly after any deep cut for a short delay | Built and dropped. A unit on 0.8 Mbit/s caught up more slowly, and failed `AcceptingTest` |
| Go back to the old rate once the delay has gone | Not built. [It has failed before](../pacer-on-a-busy-machine.md#what-failed-on-the-way) |

**Cost.** A starved node on a link that is really thin keeps a queue about as long as its own pauses.

**Not covered.** A node with CPU to spare still cuts its rate when most of its peers pause at once, or when a unit's one hub does. No hub in the trace was cut deeply in that way.

**Test.** `ShortOfCpuTest`. The four cases of `itsPausesDoNotShrinkAWideLink` fail without the fix. No test has a starved unit.
