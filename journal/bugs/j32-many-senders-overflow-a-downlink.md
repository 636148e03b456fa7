# Many senders overflow one downlink

Status: a limit, stated in [Limits](../../docs/reference/limits.md)

Recorded in [transport-and-the-rfcs.md](../transport-and-the-rfcs.md). It is mended for links of ordinary size, and not for
one that is too thin for its number of peers.

**How it showed.** Senders that always had more kept one downlink's queue full, and sent much of it twice.

**Cause.** A window counted its path as full only while the loss was over 12%. As soon as a cut had ended the loss, the window grew
back. The overflow was thus the steady state.

**Fix.** For 20 s after a path was full, its window goes by the queue alone: an eighth down above 150 ms, an eighth up
below 100.

| Share of bytes that were resends, at 10 Mbit/s | 4 senders | 19 | Why not |
|---|---|---|---|
| Before | 18% | 32% | |
| Grow only below 30 ms, with windows down to two packets | 3% | 9% | The queue emptied, and the hub's measure of its downlink with it. `DownlinkTest` failed |
| No band between growing and shrinking, likewise | 10% | 23% | |
| The band | 6% | 10% | Windows stayed small after a queue in the sender's own uplink. `BroadcastTest` failed |
| And forget once the queue is gone | 6% | 23% | Probably because a standing queue is soon taken for distance |
| And forget while the pacer drains the uplink (kept) | 6% | 9% | |

That last figure was luck: with 8 to 21 senders it ranged from 9 to 23%. After 40 s the standing queue passed for distance, and the overflow began again. A crowded path now keeps its least delay,
which gives 5 to 12%. Going by loss alone once a path is crowded gave 8 to 16%, and could have held a lossy link down for good.

**What stays.** No window falls below four packets, and a timeout shrinks none. Nineteen such windows are several times what
512 kbit/s holds, and 76% of the bytes are resends, though the link still delivers. Windows of two packets gave 68%. In the timed
simulator a hub of 20 behind that link catches up in 1.5 times its least time. Behind 64 kbit/s, of which idle reports alone need
45, it stored nothing in 400 s. That needs a sender that can wait several round trips between packets, or a hub that links with few peers.

**A second attempt, dropped.** A full path's window could fall to 400 bytes, in packets of half its size. That gives less than one whole packet for each round trip, with no timer.

| Share of bytes that were resends | 19 senders, 10 Mbit/s | 19, 512 kbit/s | A hub of 20 catches up at 128 kbit/s | At 64 |
|---|---|---|---|---|
| As it is | 9% | 76% | Not in 300 s | Not in 300 s |
| Small windows while the queue is over 150 ms | 14% | 72% | In 328 s, where the link needs 63 | Not in 300 s |
| Also under any heavy loss, with resends held to the window | 19% | 64% | Not in 300 s | Not in 300 s |

The first failed because a standing queue is taken for distance: most senders saw about 90 ms of 250, and kept their windows. The second brought the loss down to about 3% by the end of
its minute, but it cannot tell a full link from one that loses a quarter at random, which it would slow fourteenfold. Both break the bound at 10 Mbit/s, and neither helps the hub at 64 kbit/s.
There the peers' reports fill the link, so it takes fewer links for each hub, and no window. Every hub links with every other by design.

**A third attempt passed the test, and was dropped too.** A second window left time between packets for long
streams of bulk, and started at ten packets. Without that start, loss fell to almost nothing and 42% of the bytes were still resends, of each sender's first 96 kB. But catch-ups got slower:
2.1 times the link's need against 1.7 at 256 kbit/s, and 2.8 against 2.2 at 64. A packet that is dropped ahead of the link costs only its sender, while a sender that has slowed down leaves the
link idle. [narrow-downlinks.md](../narrow-downlinks.md) has what did help catch-ups.

**A third attempt, dropped.** Only bulk was spaced, by a gap that grew with each loss and shrank with each arrival, and only while the receiver reported a queue or an overflow. That tells a full link from a lossy one.

| Gaps begin at | Resends, 19 senders at 512 kbit/s | At 10 Mbit/s | A hub of eight catches up at 64 kbit/s, in times its least |
|---|---|---|---|
| No gaps | 76% | 9% | 2.0 |
| Any queue | 54 to 58% | Under 13% | |
| An overflow | 60% | 22% | 2.2 to 3.1 |

No attempt has cut the resends without slowing the hub. They are dropped ahead of the thin link, so they cost it nothing, and cost the donors a few times that link's rate in all.
We therefore state it as a limit, though we have no proof that it must be one.

**Test.** `DownlinkTest.sendersThatAlwaysHaveMoreLoseLittleOfItToTheLink`, whose bound of 13% the first row misses.
`norToOneThatHoldsLessThanTheirLeastWindows` is expected to fail.
