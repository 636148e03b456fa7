# Should a hub warm up before it listens?

## The problem

A profile of 0.3 found that the first five seconds of a run took one p99 from 759 to 2,141 ms. It proposed that a hub play a few seconds of load against a scratch store before it listens.
That would add about 5 s to every start, while the target after a kill is a `complete` answer in 3 s. So we first measured what a cold start costs.

## What it costs

Six cold hubs of 41d5450c had four cores each on a quiet machine, at real speed, with the links of `peak.json`. 300 whole units went from 460 to 7,000 records a second in 14 s. Cells are the range of three runs.

| Second | Acknowledgment p50, ms | Its p99 | Query p99 | A hub's cores |
|---|---|---|---|---|
| 0 | 174 to 177 | 202 to 223 | 34 to 89 | 1.7 to 1.9 |
| 2 | 176 to 177 | 212 to 226 | 11 to 19 | 1.5 to 1.6 |
| 12 | 197 to 201 | 281 to 286 | 10 | 0.9 to 1.0 |

With cores to spare, cold code makes no tail for saves. It takes about a core more, for the compilers.

On [sixty machines](sixty-machines-after-the-flat-path.md), the first 15 s were not among the five spells with most of the slowest proofs or saves. The end of the ramp, seconds 15 to 25, had 10% of them in 3% of the time.

A cold hub that meets the whole peak at once is another matter. Among stand-ins, on a busy machine, it signed receipts up to 2.8 s late for four seconds, and was back to 30 to 65 ms in the sixth.
That is a hub that restarts in a running cluster, and other hubs sign meanwhile. On the sixty machines, the others' p99 was 449 ms during such a return, against 495 before it.

## The choice

No warm-up was built. When all hubs start together, the proposal would skip it anyway, since nobody else could serve. When one restarts, it is not waited for. The profile's tail came from
full cores, which less CPU for each record cures.

A warm-up in the background of an idle hub might still help a cluster that goes from nothing to the peak in a second. It was not tried.
