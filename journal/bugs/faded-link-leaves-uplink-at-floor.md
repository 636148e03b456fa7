# A link that fades and dies leaves its hub at 1,000 bytes a second

Status: fixed

Found by the independent test of links at f41f734, as a lead.

**How it showed.** In the timed simulator a hub's uplink falls to 8 kbit/s for 20 s, and then the hub is cut off. Its rate stayed at
the floor for the whole partition, for its answers to its own units too. After the heal it took 20 s more to rise.

**Cause.** Only paths to hubs move the rate, and there were none.

**Fix.** A hub that loses its last link to a hub forgets any cut, as it does in a restart. Letting units' paths move the rate
was the other way. It would have left the 20 s.

That uncovered a second fault. `BacklogPush` went on from where it had got to on the dead links, so 2 MB were sent beyond a
gap, and only a stall 12 s later began again. It now begins again when the last link goes.

| Slowest save, of a fade and a partition that last 40 s | |
|---|---|
| Before | 68 s |
| The rate starts afresh | 57 s |
| The backlog too | 47 s |

**Loss alone.** Thirty seconds of 30 to 70% loss were tried in 54 shapes on the transport's test links. In five, all at a round
trip of 0.6 s, the rate was under 15 kB/s some 20 s after the loss ended. It is not stuck there: under load it was back at 500 kB/s
within 22 s. That was left as it is.

**Test.** `DamagedLinksTest.aHubWhoseLinkFadesAndDiesDoesNotGoOnAtTheFadedRate`, seen to fail without either part.
