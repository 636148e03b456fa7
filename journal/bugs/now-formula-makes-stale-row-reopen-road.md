# A time stamp of `NOW()` let an old row reopen a road

Status: fixed for a workbook. A CSV file cannot show it

**Found by** a trial of deciding and importing, on real hubs.

**How it showed.** A list of roads had `=IF(B2="","",NOW())` as its time. The unit reported R1 closed. The clerk then added a row for R2, which dated every row anew, and R1 was open again.

**Cause.** A formula's result was taken for a typed time.

**Fix.** A time is taken from a formula only if it can be shown not to come from the clock. That is so if the formula uses only cells to its left in its own row, of which the same holds. It is also so if no formula or name in the whole workbook has `NOW` or `TODAY`. Any other is refused by its address. In a whole row with no `--time`, a change in such a cell makes nothing fresh.

| Weighed | Why not |
|---|---|
| Look for `NOW(` in the cell alone | A stamp is often `=$F$1`, a name, or a cell of another tab |
| Refuse any formula as a time in a workbook that reads the clock | A date plus an hour is common, and so is a title with today's date |
| List a file whose rows all move to one time | A situation report "as of 14:00" has the same bytes |

**Cost.** A time that is looked up elsewhere costs one more pass over all tabs, and is refused if the workbook reads the clock anywhere. A CSV file that was saved from such a workbook shows none of this, and is still read as rows that were all checked again.

**Test.** `WorkbooksTest.aTimeThatMayComeFromTheClockIsRefused` and `norDoesTheClockMakeAWholeRowFresh`.
