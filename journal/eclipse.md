# What an eclipse costs the other hubs

## The problem

In an eclipse on 60 machines, 18 hubs were dark, six lied, and one heard only from liars. Proofs at all the others took 5 to 22 s at the median
for 100 s, and a quarter of the samples said `at_risk`.

## What happens

We played the whole scenario in the timed simulator. The dark hubs and the liars cost little: medians were 230 to 430 ms until second 52. Then the
eclipse began, and no proof was made until it ended, 82 s later.

The eclipsed hub passes its units' records to the four withholders, who list them and give them to nobody. So five hubs list what the other 37
cannot get, and a proof needs 41.

The simulator has no sampling, which explains why real hubs did better. They rebuilt those records from the withholders' cells, by a path meant for
a rare loss: 1.5 s of grace, up to 4 s of jitter, two rebuilds at a time, and a sampling before each. And a survey looks first at what the hub has lacked
for 1.5 s, which only four hubs in reach held. Hence `at_risk`.

## What no design can avoid

To the 37, the 18 dark hubs and those five are 23 that may have signed for the records, and 21 save one. To call a copy without them complete could be wrong.
The liars could as well fall silent, which leaves too few witnesses by itself: the scenario is past its fault budget. So with fewer than `R` sound hubs, proofs
depend on what the liars choose to give. A hub that hears only liars is at their mercy with any number.

With exactly `R` sound hubs, 13 of 20, and the same eclipse, the simulated median stayed at 180 to 250 ms. What waited were the reads that had to cover a record
of the eclipsed hub's units, which could not be saved.

## What was removed

Withholders that answer samples can be drained. `WithheldLogs` gives each log that only they list to two of the other hubs, by its ordinal. Those rebuild it
twice a second with no sampling, and the rest pull from them. Hubs that ignore pulls count as withholders here too. Before, a hub turned to them only when no pull at
all had succeeded for 5 s.

`eclipse-small.json` on ten real processes, with the history checker, one run each on a busy machine. Four hubs are sound, and `R` is 6.

| | Median proof in each second of the eclipse | Samples `at_risk` |
|---|---|---|
| Before | 4.4 to 8.0 s | 69 of 148 |
| Draining, unless pulls crawl | 4.2 to 7.1 s | 76 of 150 |
| Draining (kept) | 0.9 to 1.6 s | 17 of 149 |

The second row was our mistake. Pulls that a withholder keeps refusing look like a crawl.

## The whole scenario, simulated again

It then passed its check. `R` sound hubs hear each other only before second 30 and after 215. There, the worst second's p99 is 1.5 and 1.2 s, which is what it costs a unit to leave a liar.
From 52 to about 129 no proof is made, since the simulator has no sampling to drain the withholders.

The eclipsed hub could stop pushing to peers that seem to withhold. They would then list nothing new that others lack, and would stay witnesses. We did not build that. Its units' records would rest on
one disk, and a peer behind a bad link looks the same.

## Simulated for 0.4: it fails again

One run of `muster sim eclipse.json`, on a build shortly before the release's, gave one `refused_in_partition`. Nothing was lost. It has [since been mended](bugs/mute-hub.md).

A unit moved to a hub that took its bytes and never answered, and it dialled no other for 25 s. Its first batch there had 4,330 bytes. Above 4 kB, `SendWindow` lets the next
32 kB that move count as that batch's progress, since later batches pass a lost packet. The unit also gathers for longer while answers lag. So its own ever rarer batches
passed for a crawling link, and each about doubled its patience. A cure must notice that the link was empty between them. The transport's count of moved bytes is too coarse to show that reliably.

| In that run | Records | Acknowledgment, p50 / p99 |
|---|---|---|
| All that count | 389,581 | 238 / 14,639 ms |
| The eclipsed hub's units, during the eclipse | 5,738 | 11.7 / 48 s |
| The other units, in the worst of the eclipse's three phases | 36,219 | 237 / 1,241 ms |
| Seconds 142 to 150, as units return with backlogs | 27,598 | 324 / 19,189 ms |
| Seconds 150 to 180, as more return | 66,235 | 272 / 10,442 ms |
| With `R` sound hubs: seconds 22 to 30; from 215 | 8,660; 23,209 | 223 / 1,381; 220 / 328 ms |

The eclipsed hub's units make 1.5% of the records, which is enough to set the p99. Without them it is 7.0 s, mostly from units whose new records wait behind their own backlogs.
Of the 5,017 cover, query and author reads that were not `complete`, 1,912 were at the eclipsed hub, which is 5.1% of all such reads. The others came while fewer than `R` hubs were sound.

## What is left

The eclipsed hub still proves late or never. Nor does it drain quickly, since a hub whose pulls fail everywhere must suspect its own link. In the scenario of 60 hubs,
70 samples a second share the withholders' sampling budget with the rebuilds. Draining a hub that only ignores pulls has no test.

**Test.** `SamplingTest.whatOnlyKnownWithholdersAreGivenReachesEveryOtherHubWithinTwoSeconds`.
