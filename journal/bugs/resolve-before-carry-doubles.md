# A `resolve` between a revocation and its `carry` doubles the sum

Status: fixed

**Found by** an independent test of the latest fixes, as a lead, at 8612e94f.

**How it showed.** On real processes: u0 delivers 100, and the desk takes 60. u0 is revoked with `--keep 0`, so the sum is overdrawn, and the desk
resolves it to the 40 on the shelf. `carry` then brings the 100 again: 140, with no doubt.

**Cause.** A copy looked like a new delivery of the new unit. Nothing in any log said that it was older than the count.

**Fix.** A carried log begins with a record that says how many copies follow, and of which unit. A correction that read while that
unit was revoked is in doubt once it has copies that it did not see. See [one rule for stale batches](../stale-batches.md).

**Test.** `CarriedCorrectionsTest.oneThatWasMadeBeforeTheCarryIsInDoubtAfterIt`, and `CarriedStockModelTest`.
