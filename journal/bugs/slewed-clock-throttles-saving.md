# A clock that is being slewed throttles saving to a trickle

Status: fixed

**Found by** an independent test of the core at d230d364.

**How it showed.** A unit's clocks ran 8% or 2% slow, as while a time service sets them right. On idle links it saved about 4,200 of 9,001 records in 90 s.
A hub whose clocks ran fast made the other hubs take their uplinks for 1 to 5 kB a second.

**Cause.** A queue is a one-way delay less the least of the last 20 to 40 s, timed by two clocks. If the receiver's gains on the sender's, that is a queue which grows whatever is sent.

**Fix.** The clocks cancel out of a round trip. A one-way delay that has risen by more than the whole round trip thus proves a drift. For 20 s after each such proof,
the round trip's queue bounds that of each direction.

| Tried | Result |
|---|---|
| Always bound by the round trip's queue | It mended the drift, and three cases of `BroadcastTest` failed with none. We think that a circuit which starts with queues both ways takes them for distance, so that real queues were hidden |
| That, but only by as much as the other direction's least delay had fallen | The same three failed |
| A proof from the least delay of the last 40 s | A drift of 2% on a round trip of 600 ms was never proved, and the hub sent a quarter of what its link carries |
| **A proof from the least delay ever** | That case sends 920 of 1,000 kB a second, as with no drift |

**What is left.** The proof takes a round trip's worth of drift: 30 s in that case, and under a second on loopback. Until then the rate may be cut. A sender whose own clock
is fast sees its queue too short, and fills its link's buffer, as it did before.

**Test.** `PacingTest.clocksThatRunApartAreNoQueue`. All four cases failed without the fix. Their warm-up was then lengthened from 15 to 45 s, for that proof.
The finder's script saves all 9,001 records, with the unit at 0.92 and 0.98 and with the hub at 1.08.
