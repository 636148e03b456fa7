# One new waybill made an override fetch the key's whole history

Status: open for more than 16 waybills, and for a sheet that two units import

**Found by** [a trial of the importer's dates and of overrides](../trial-of-dates-and-overrides.md), on three real hubs.

**How it showed.** A key had 30,000 records. The depot entered one waybill, which its cut-off hub had yet to take. An override then fetched 3.35 MB, where it had fetched 16 kB. With 100,000 records, on a busy machine, it took 6 and 18 s, where it had taken 3.

**Cause.** To find [another unit's amount under the same name](override-cannot-see-rival-waybill.md), it read every record of the key.

**Fix.** It asks for each name, and for none if no unit in the sum could yield to this one. The same override fetches 20 kB. The whole history is still read for more than 16 names, below release level 0.5, or if another unit has a standing version of a sheet that this one has since imported.

**Test.** `OverrideTest.aNewWaybillDoesNotFetchTheKeysWholeHistory`. The two tests after it, `norDoSeventeen` and `norDoesALedgerThatAnotherUnitHasImportedToo`, are expected to fail. They need a query for many names, or for one sheet's rows on a key, which hubs do not have.
