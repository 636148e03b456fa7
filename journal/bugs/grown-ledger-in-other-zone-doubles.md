# One unit counts a ledger twice, if its next version is read in another zone

Status: fixed

Kind: Wrong. **Found by** an independent test of imports, on real processes, at d230d364.

**How it showed.** A ledger is imported with no `--zone`, and next day with one more row, a new name and the zone. The sum is 2,155 for 1,100.

**Cause.** Files with times were compared only by key and parsed minute.

**Fix.** The unit's note of such an import has hashes of the cells of 64 of its rows. A file that has one of those rows may be a version.

**Options,** weighed on paper. The marks that hubs compare take 5 January for 1 May, so daily sheets of a fixed ration would be refused. So they would
for ever after a change of zone, if files that were read differently were compared by key and amount.

**Limit.** A note that 0.2 wrote, or that was made again from the log, has no such hashes, and the log has no cells to make them from.
That is [a reworked copy](reworked-copy-at-another-unit.md).

**Test.** `SameRowsTest.aLedgerThatHasGrownIsKnownThoughItsTimesAreReadOtherwise`.
