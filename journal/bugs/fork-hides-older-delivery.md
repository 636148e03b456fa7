# On a forked unit, an older delivery counts on top of a `resolve` with no doubt

Status: fixed

**Found by** an independent test of the fix of [given-back-records-count-after-resolve](given-back-records-count-after-resolve.md), at ce0f335c.

**How it showed.** An old device had queued a delivery of 500. Its restored copy reported two more, the last by a clock 2 minutes ahead. The
desk counted 620, the old device flushed, and the sum was 1,120 with no doubt.

**Cause.** A part has no root, so on a fork it does not say which records were seen. The rule only counted the older ones, and each seen
record that was not older hid one that was. The models have right clocks, and could not draw that.

**Fix.** A correction also says which entries of the frontier it read, with their roots. On a fork it saw the records within those, and they must add up
to the part. None of the rest may be older than the count. A retry on another branch may count in place of a record that it saw, so the
part alone still decides while no entry is lost and the count is as it was.

| Option | Why not |
|---|---|
| Take only the older records for the seen ones | A busy unit always has seen records that are not older, so no `resolve` could end a doubt while it wrote on its shorter branch |
| Take the part's last and the earliest of the others | The first fix. An unseen record passed for a seen one of the same amount: on real processes, 140 for 130 with no doubt. That is now in doubt, and one `resolve` ends it |
| Have `resolve` count the older records | It would have to read the sum's whole history |

**Cost.** About 42 bytes in a correction for each branch of each unit in the sum. An audit of doubts holds a root for each record of a forked log.
A right sum is in doubt, until the next `resolve`, if a shorter branch both retries a record that was seen and adds another.

**Test.** `DoubtRulesTest.alsoOnAnotherBranchIfItSawRecordsThatAreNotOlder`, `anUnseenRecordDoesNotPassForASeenOneOfTheSameAmount` and
`norDoesASeenOneThatIsDatedAheadPutLaterOnesInDoubt`, each seen to fail without its fix. `CarriedSumsTest` holds the index to the merge.
