# Receipts outrun a unit's thin downlink

Status: fixed

Found by the independent test of links at f41f734, as a lead.

**How it showed.** In the timed simulator a unit writes ten small records a second. Acknowledgments fell ever further behind.

**Cause.** Each batch brings `W` receipts, which are several times the size of a small batch. The unit's credit counts only what it sends.

**Fix.** Once a unit's unanswered batches span over a second, it waits that much longer before the next one that is not full.
Answers queue behind receipts, so the batches grow until their receipts fit. Replacing queued receipts at the hub was the other
way, and needs a transport that can take messages back.

| Hubs | Downlink | Records a second | Median and slowest, before | After |
|---|---|---|---|---|
| 21 | 64 kbit/s | 10 | 7 s, 13 s, and growing | 1 s, 3 s |
| 9 | 9.6 kbit/s | 10 | 39 s, 86 s | 9 s, 21 s |
| 9 | 9.6 kbit/s | 3 | 11 s, 28 s | 4 s, 8 s |

**Test.** `DamagedLinksTest.receiptsDoNotOutrunAUnitsThinDownlink`, seen to fail without the fix.

**The policer.** The same lead says that behind a policer with no queue a unit got a fifth of its link. That did not repeat on the transport
alone: in 36 shapes, from 32 kbit/s to 2 Mbit/s, with buckets of one to eleven packets and round trips to 0.6 s, it got 59 to 94%. The
unit's needless dials, [since mended](thin-unit-drowns-in-dials.md), may have been the cause.

**Cost.** At a round trip of over a second, a record may wait for up to about half of one before it leaves.
