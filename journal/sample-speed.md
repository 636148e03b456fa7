# The time and the work of a sample

## Round trips

**Problem.** A hub in an island of five was asked for eight samples a second. It refused 251 of 821 as "busy", as
only eight could run at once and each took a second or more. We first blamed the rebuild that followed each failed
sample. That was part of it, but most refusals came while samples were passing, or after the heal.

Stages began at one cell and doubled. That suits 42 hubs, where one cell is enough. With fewer, the first stages
cannot meet the bound even if every hub passes, and each cost a round trip. Stage 1 now asks for the fewest cells that
can. The number depends only on the roll call, which ends before any cell is named, so the bound is the same.

| Hubs in reach, of 12, for a stripe not yet coded | Round trips before | After | Cells from each, before | After |
|---|---|---|---|---|
| 12 | 5 | 3 | 4 | 3 |
| 5 | 7 | 3 | 16 | 11 |
| 4 | 8 | 3 | 32 | 21 |

A rebuild now follows only if no full copy is in sight, since otherwise it cannot change the verdict. A hub that
reaches fewer than `k` keepers codes nothing and asks nobody.

With those changes and room for 64 samples at once, two runs on real processes refused none, and a third refused 15.
That was while the hub caught up after the heal, when every sample had the same first gap coded anew. Samples of one gap
now share their requests, and 256 may wait. The one run since refused none.

Over those four runs, on a busy machine, the median was 0.4 to 0.9 s in the island once the hubs were warm, at round
trips of about 0.2 s, and under 60 ms when the hub was alone. During the catch-up it was 3.6 to 7 s, probably because samples
queue behind it on the same connection. That is left to the transport. The `at_risk` verdicts that we looked at from that
time were of records from the island, for which the roll call found too few hubs.

## Busy links

Any answer over 4 s late failed its hub, so busy links made healthy data `at_risk`. A longer limit alone would let one
silent hub hold every sample for that long. Failing a hub early is always sound, so the limit now follows need: half as
long again as the others took if the late hubs would change nothing, 750 ms and twice that time if the rest can do
without them, and otherwise 30 s. Requests for a certificate or a signature stay open for 30 s too, while the next
hub is asked after one. With 20 s round trips the verdict is now `available`.

## Work

Ten samples a second cost each of 60 hubs about 0.12 core at peak. In a young cluster nearly every sample meets a
stripe that is not yet coded, and then every hub reads all of it. Thread CPU time for one full stripe, on a real store
in which each two records lie apart, as medians on a busy machine:

| Step | Who | ms |
|---|---|---|
| Read and cut the stripe | Every hub | 7 to 11, nearly all of it reading |
| Compute a data column; a parity column | Every hub | 1.7; 4.1 to 4.6 |
| Store the column | Every hub | 1.3 to 3 |
| Compute all roots | Two hubs | 70 to 78 |
| Answer from a stored column | Later samples | 0.2 |

| Change | Gain by itself | Kept |
|---|---|---|
| Ask `k + 26` hubs, the fewest with which one may fail, and others only if needed | 14 of 60 hubs do nothing. A sample's bytes fall from 3.14% of the stripe to 2.39%, and `spare_hubs` from 40 to 26 | Yes |
| The keeper of a data column reads only its own records, found by the sizes in the tree | 2.6 ms in place of 9 to 13, at 20 of the 46 | Yes |
| For one parity row, add the inputs by bit and double seven times in all | None: 3.0 ms at best, both ways | No |
| Sample only stripes that are already coded | Nearly all of the cost | No: new records would never be sampled |

Together, with 60 hubs in one process and the records side by side in memory, one sample of an uncoded full stripe
fell from 502 to 334 ms of CPU over all hubs (medians of 45). It has not been measured on separate machines. Of what is left,
over a third is the two hubs that compute all roots.
