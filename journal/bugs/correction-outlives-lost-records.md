# A correction is not doubted when hubs lose what it saw

Status: fixed

**Found by** an independent test of the latest fixes, as a lead, at 8612e94f.

**How it showed.** Two units import one sheet, and the desk resolves the sum. The cluster is restored by force from an export
that lacks one unit's rows, and the desk gives its correction back. On real processes, a `complete` answer was 0 for 100, with no doubt.

**Cause.** Only revoked units were checked against what a correction saw.

**Fix.** Every part is. If the desk resolves again and the unit then gives the records back, the second correction is in doubt,
since the first shows that they are older than it. See [one rule for stale batches](../stale-batches.md).

With no earlier correction, only their time shows that records which a unit gives back are older than a `resolve`.
That was [another bug](given-back-records-count-after-resolve.md), which is [open where their time is later](counted-delivery-dated-later.md).

**Test.** `DoubtRulesTest.aCorrectionIsInDoubtOnceWhatItSawIsLostAndSoIsTheNextOnceThatIsBack`, and `CarriedStockModelTest`.
