# The transport against the RFCs

## The problem

The [transport](one-transport.md) is our own, and borrows from QUIC without being it. It did well in the simulator and badly on real
machines. So it was read afresh at `f423b46`, with the hub's `Port` and the unit's `CircuitLink`, against RFC 9002 (loss detection and
congestion control), RFC 8085 (guidelines for UDP) and RFC 8899 (finding the packet size). We had the texts of the first two, and
only quoted clauses of the third.

Each suspicion that could be was then tried on the transport's own test links, in virtual time. The figures are from those, one run each.

## Deviations that were faults

| Rule | What the transport did | What that cost |
|---|---|---|
| 9002, 7.7: a pacer limits bursts, and not the rate | It kept at most 4 ms of tokens, however late its thread came | On a full link of 12.5 MB/s, rounds of 4, 6, 8 and 12 ms delivered 12.5, 9.8, 7.2 and 4.5 MB/s |
| 9002, 7.8: a sender with too little to send learns nothing of the link | A queue set the link's size to what was being delivered. It then grew only while 80% used | At 8 MB/s on a link of 1,000, 40 ms more delay for 400 ms took the estimate from 26 to 11. It was 15 after 30 s |
| 8899, 4.3: tell a black hole from congestion | Seven losses in a row meant a smaller path. But the arrivals of an acknowledgment were counted before its losses, so any burst was "in a row" | One burst of eight shrank the packets, or moved the circuit into TCP. At 10% random loss, packets were small for 14% of the time. At 20%, 16% of the time went in TCP |
| 9002, 5.3: delays at the peer count as round trip | The sample was the sum of two least one-way delays, so the probe timeout never learned of pauses. Counts of timeouts then meant "stopped" and "UDP is blocked" | A near peer that was deaf for 100 ms had its chunks given to another relay. After 400 ms the circuit spent 1.1 s in TCP |
| 9002, 5.2: rest on times that were seen locally | The peer's word gave the round trip, and the first one scaled the whole uplink | One false clock held a hub at 1 kB/s, still 65 s after an honest peer had linked |
| 9002, 7.2 and 7.6; 8085, 3.1.1: a small first window, and less after a timeout | A path's window stayed at 96 KiB or more until a quarter was lost, and ignored delay and timeouts | Four senders into one 10 Mbit/s downlink lost 27% for good, and 19 lost 48%. The round trip was 315 ms, against 80 |
| 8899, 5.1: wait a second for a probe, and try three | One try of each size, for one probe timeout. A late answer was dropped | Not measured |

Both simulators had missed the first, second and fourth, for one reason: their threads are never late by much.

## What was mended

The same trials, after the change to `PathFinder` alone (`54f7d23e`) and then after the one to the pacer (`82078ff8`).

| Fault | Mend | Before | After |
|---|---|---|---|
| A burst taken for a black hole | The seven losses must span three round trips (`54f7d23e`) | At 20% loss: small packets for 29% of the time, and TCP for 16% | Neither |
| A pause taken for blocked UDP | The silence must also last 2 s (`54f7d23e`) | 1.1 s in TCP after a pause of 400 ms | None |
| A late answer to a probe | The last eight probes count (`54f7d23e`) | Not measured | `PathTest` |
| A late thread | It makes up 30 ms, if packets were waiting (`82078ff8`) | 4.5 of 12.5 MB/s, in rounds of 12 ms | 12.4 |
| A cut to what was being sent | A short, passing delay cuts no link that is not full (`82078ff8`) | An estimate of 11 MB/s | 26, as before the delay |
| A false clock | The nearest peer sets the first guess, and a round waits for no straggler (`82078ff8`) | 3 of the 6 cases of `FalseClockTest` stall | None |
| A pause taken for a stopped relay | It takes 300 ms of silence too (`82078ff8`) | 100 ms | Not measured |
| A full link beyond the uplink | A lasting queue with loss shrinks the window (`82078ff8`) | 27% and 48% lost | **17% and 30%, and the queue is still full** |

The change to `PathFinder` does nothing for the small timed scenarios. Over six seeds the median p99 of the
peak went from 311 to 329 ms, and that of the longer path from 1,214 to 1,035. Over 45, the sole holder's went from 409 to 457, in a range of 305 to 1,752.
Its price is that a near link on which UDP really stops now stalls for 2 s, where it took 0.3.

**Still open:** the probe timeout does not learn of pauses, a timeout shrinks no window, each size has one probe at a time, and many senders still overflow one link ([since partly mended](bugs/j32-many-senders-overflow-a-downlink.md)).

## Deviations that are deliberate

| Rule | What the transport does | Why |
|---|---|---|
| 9002, 7; 8085, 3.1.2: loss means congestion, and a flow is about as modest as TCP | Delay sets the rate. Light loss is ignored, and a delay that sending less does not shorten is taken for distance | Damaged links lose up to a tenth when empty. The price is that a hub does not yield to TCP on a shared link |
| 9002, 7: one controller for each path | One pacer for all of a node's paths, and a window for each | They share one uplink, which separate controllers [overran](collapse.md) |
| 9002, 7: nothing beyond the window | Control and resends may fill twice the window. Parity, acknowledgments and probes are outside it | Records must not hold up receipts |
| 9002, 6.1: three packets, or 9/8 of a round trip, before a loss | Any gap is a loss, until that has been proved wrong once | Every proof at a hub waits for the missing bundle. Section 6.1 allows a small threshold that adapts |
| 9002, 6.2: a timeout marks nothing lost, and doubles without limit | The oldest packet's pieces go again, and are not counted as lost. It doubles three times | The TLS connection ends a dead link |
| 9002, 6.2: the timer runs from the last packet | From the oldest | A steady stream would put it off for ever |
| 8899, 5.1: start from 1,200 bytes, and search upward | Start inside TLS, try 1,452 first, and know five sizes | Nothing waits for the search, and most paths take the first |
| 8085, 3.1.11: do not stack one reliable transport on another | Packets inside TLS are still paced and sent again | One code path serves where UDP is blocked |
| 8085, 3.5: keep-alives at most every 15 s | Hubs speak at least every 2 s | Inventories must stay fresh anyway. A unit sends none, and its hub follows it to a new address |
| 9002, 7.1; 8899, 4.6: use ECN, and reports that a packet is too big | Neither | Java's sockets show neither |

## Deviations with no recorded reason

- An acknowledgment covers 64 packets, which is 2.5 ms at 300 Mbit/s. A packet that is reordered by more is dropped, and a longer burst of loss slows no sender.
- A change of address or carrier keeps the round trip, the window and the least delay, where QUIC starts afresh.
- A datagram that the socket has no room for is dropped uncounted.
- A hub that listens on every interface may answer from another address than the one that a unit called. That direction then stays in TLS.

## A wrong guess

That a packet mended by parity would pass for reordering, and so delay every later resend. After ten mends a plain loss took 125 ms,
as it did after none. The parity comes before the acknowledgment leaves. It may still happen at a unit, which acknowledges after each packet.
