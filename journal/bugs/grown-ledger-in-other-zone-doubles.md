# One unit counts a ledger twice, if its next version is read in another zone

Status: fixed

Kind: Wrong. **Found by** an independent test of imports, on real processes, at d230d364.

**How it showed.** A ledger is imported with no `--zone`, and next day with one more row, a new name and the zone. The sum is 2,155 for 1,100.

**Cause.** Files with times were compared only by key and parsed minute.

**Fix.** The unit's note of such an import has hashes of the cells of 64 of its rows. A file that has one of those rows may be a version.

**Options,** weighed on paper. The marks that hubs compare take 5 January for 1 May, so daily sheets of a fixed ration would be refused. So they would
for ever after a change of zone, if files that were read differently were compared by key and amount.

**Notes with no such hashes.** 0.2 wrote none, and the log has no cells to make them from, so such a ledger still doubled: 200 for 100 on a unit that 0.2 had run.
Against such a note, a row is alike if it has the key and value of one that is less than a day away, which is as far as another zone moves it.
The next day's equal ration is a whole day away. In two real samples split by day, that refuses none of 2,739 pairs.

**Cost.** A true equal delivery within a day of such an import needs `--separate`. [Dates that move further](old-ledger-with-other-dates-doubles.md) are open.

**Test.** `SameRowsTest.aLedgerThatHasGrownIsKnownThoughItsTimesAreReadOtherwise`, and `soIsOneWhoseNoteWasMadeFromTheLog`, whose three cases failed without the second fix.
