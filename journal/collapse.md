# Why 0.1 collapsed on unequal links

Networks with nearly twice the capacity that they needed stopped giving fresh proofs within 20 s of a surge, with no fault. By
reading the code we guessed at three causes: relays take work unasked, what waits 1.5 s is dropped and then pulled over the same full link, and admission follows
the fastest `W` hubs. This is the first trace. It is from the [timed simulator](timed-simulator.md), on two drawn networks of 20 hubs at 4,000
records a second, which collapse on real machines too.

## What the trace shows

Draw 2, from 20 to 28 s, before its outage (4d928cd). Figures are Mbit/s, and the stream of records is 19. "Relayed" is what the hub was handed to send.

| Hub | Uplink | Sent | Own bundles | Relayed | Answers to pulls | Control | Messages dropped a second |
|---|---|---|---|---|---|---|---|
| h2 | 142 | 40 | 23 | 0 | 7 | 4.6 | 0 |
| h4 | 110 | 42 | 23 | 0 | 10 | 4.4 | 0 |
| h5 | 154 | 38 | 23 | 0 | 7 | 4.2 | 40 |
| h7 | 131 | 48 | 23 | 0 | 15 | 4.4 | 17 |
| h19 | 85 | 85 | 6 | **116** | 0.5 | 1.4 | 1,331 |
| h18 | 95 | 80 | 14 | 60 | 0.3 | 3.1 | 141 |
| h17 | 10.6 | 10.2 | 0.7 | **14** | 1 | 1.4 | 187 |
| h3 | 4.8 | 4.6 | 0.3 | 0 | 1.5 | 2.1 | 0 |
| h14 | 3 | 3 | 0.8 | 0 | 0.1 | 1.7 | 2 |

**1. The widest hubs relayed nothing.** This is the root, and we had not guessed it. A hub allowed itself 1.4 times the stream, or 3 MB/s if that was more, whatever its link.
It offered others what its own bundles left of that. So a fibre with busy units spent 23 Mbit/s on copies of its own records, offered no room, and left
two thirds of its link idle. All relaying fell on the few hubs that had few units, thin or wide. Room was only a weight among those, and never a limit. In
draw 1, hubs with 12 and 20 Mbit/s were handed 18 and 32.

**2. A dropped bundle cost far more than its bytes.** Three relays made 96% of the drops. A hub that misses one run cannot store that log's
later runs, so hubs stored about two thirds of the stream, and the median hub stayed 2,500 records behind. Inventories list those records, so no proof was fresh.
Over a whole run, hubs received 1.18 times the records that they stored.

**3. Control traffic filled the thinnest uplinks.** Receipts and inventories were 1.5 to 2.2 Mbit/s, before headers and acknowledgments, on links of 3 to 5. Those links had 90
to 200 ms of queue while they sent about 1 Mbit/s of their own records or less. Donors were drawn with no regard to their links, so these hubs answered pulls too.

**4. The hub that could not keep up gained nothing.** Its downlink was pushed full, at 8.2 Mbit/s, and it stored 0.1. Nearly all that came was beyond a gap.

## A test of the cause

We changed one constant, the 3 MB/s, to 9, and played the first 29 s of draw 2 (989bceb).

| | Report-to-proof, p50 / p99 | Acknowledgment | Stored by a hub that can keep up | Answers to pulls | Wire bytes |
|---|---|---|---|---|---|
| Unchanged | 2.9 s / never | 0.7 / 29 s | 12 to 17 Mbit/s | 236 MB | 1.93 |
| 9 MB/s | 0.54 / 7.8 s | 0.23 / 2.3 s | 18.7 to 19 | 64 MB | 1.73 |

Four more fibres then relayed, and every hub but the narrow one stored the whole stream. That confirms the first cause. It is no cure: the constant suits one size of
network, and the third cause is untouched. A hub has to measure its link, and offer what is really left.

## Wrong guesses

- **That dropped bundles are pulled over the link that was full.** The full relays answered almost no pulls. Most went to the idle fibres.
- **That the links' own queues overflowed.** They lost few packets. Messages were dropped inside the relays, for their age.
- **That CPU had a part.** Hubs used about 0.35 of their two cores.
