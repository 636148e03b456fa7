# On a forked unit, an older delivery counts on top of a `resolve` with no doubt

Status: fixed

**Found by** an independent test of the fix of [given-back-records-count-after-resolve](given-back-records-count-after-resolve.md), at ce0f335c.

**How it showed.** An old device had queued a delivery of 500. Its restored copy reported two more, the last by a clock 2 minutes ahead. The
desk counted 620, the old device flushed, and the sum was 1,120 with no doubt.

**Cause.** A part has no root, so on a fork it does not say which records were seen. The rule only counted the older ones, and each seen
record that was not older hid one that was. The models have right clocks, and could not draw that.

**Fix.** A fork gets the same check as any log. The records that were seen are taken to be the part's last and the earliest of the others,
and they must add up to the part. None of the rest may be older than the count.

Taking only the older records for the seen ones would be stricter. But a busy unit always has seen records that are not older, so no
`resolve` could end a doubt while it wrote on its shorter branch.

**Limits.** An unseen record still passes for a seen one of the same amount that is dated after the count and is not the part's last. A
seen record that is dated far ahead, and is not the last, brings a doubt with each new record of the shorter branch. To be exact, a
correction would need the roots that it read, and the merge a root for each record that it holds.

**Test.** `DoubtRulesTest.alsoOnAnotherBranchIfItSawRecordsThatAreNotOlder`, seen to fail without the fix.
