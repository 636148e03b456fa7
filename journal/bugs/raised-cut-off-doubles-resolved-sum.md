# Moving a cut-off up counts again what a correction had made up for

Status: fixed

**Found by** an independent test of the latest fixes, on real processes, at 8612e94f.

Kind: wrong (a wrong go; a wrong sum with no doubt). The mirror of correction-outlives-revoked-records, whose new doubt leads the desk into it.

**Promise.** administration.md: "If in doubt, revoke early, since revoking again moves the cut-off either way." queries.md: `corrected_twice` when a correction and "a revocation may take back the same amount". (The exact rule under Batches names only the lowering.)

**Shows.** u1 adds 100, u2 adds 50 under a look-alike, and the desk resolves to 150. u1 is revoked early (`--keep 0`), so the correction is in doubt, and the desk resolves to the true 150. The cut-off is moved to `--keep 1`. The sum is 250 with no doubt, and a take of 250 is a GO. `roster revoke` does preview "+100", which is just what its operator expects.

**Cause.** `DoubleCounts.findExcludedSince` doubts only `surplus < 0`, of units in the blob. The second correction's blob does not name u1, and the first is superseded. A correction that was made while a unit was revoked cannot tell that more of it count now.

**Control.** The cut-off is moved before the second resolve: 150, no-go.

**Fix.** A correction says which units were revoked when it read. Any record of theirs that counts later puts it in doubt.
See [one rule for stale batches](../stale-batches.md).

**Test.** `DoubtRulesTest.aCorrectionIsInDoubtOnceARaisedCutOffCountsMore`, and `CarriedStockModelTest`. The first was expected to fail with a
correction that named no roster. That is also what one looks like that came before the revocation and missed a delivery, which was
[another bug](given-back-records-count-after-resolve.md).
So its correction is now worked out under the revocation, as `resolve` does.
