# A sum that 0.2 resolved is wrong with no doubt, if a record comes late

Status: fixed

**Found by** the fixing of [old-resolve-corrected-twice](old-resolve-corrected-twice.md), as its limit.

**How it shows.** On real processes: under 0.2 a delivery of 100 waits in an outbox, while the desk counts it and resolves the sum. After the upgrade the
depot flushes. The sum is 305 for 205, `complete`, with no doubt. By the rules, the same holds if the hubs lose a record that such a correction saw, or if
two of them [cross and supersede nothing](opposite-resolves-of-look-alike-sums.md).

**Cause.** A correction of 0.2 does not say what it saw. An older record that came late looks like one that was there.

**What was tried.** Each correction of 0.2 was put in doubt until a newer one had seen it: in `DoubleCounts.isStale`, `isLast` without `mayHaveLostBasis`. On real
processes the story then ended in a doubt, and one `resolve` gave 205. But with no late record, the right sum was in doubt too, and 7 of the 50 tests
of `DoubtRulesTest` failed. The upgrade would stop dispatch from every sum that was ever resolved, until it was counted again. So it was undone.

These were weighed on paper:

| Option | Why not |
|---|---|
| Doubt it only if the sum has an older record that it does not supersede | Nearly every sum has one |
| Work out the hash in its request id again, from the records that are older | The hash covers two whole answers of 0.2, with the look-alike sums and with what was superseded then. A merge would have to rebuild a past frontier from times. Each record on its way, and each wrong clock, would still doubt a right sum |

**Fix.** What was tried then is now the rule: an old correction is in doubt until the sum is counted. It became bearable because a count can be made at any time, and `count --adopt` ends the doubt on sums
that 0.3 resolved and was sure of. It leaves out those of 0.2.

**Test.** `CounterTest.aSumThatAnEarlierReleaseResolvedIsInDoubtUntilItIsCounted`, and `AdoptionTest`.
