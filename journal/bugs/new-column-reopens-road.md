# A new column in an undated sheet reopens a closed road

Status: open

**Found by** a trial of ordinary depot work, by the manual alone.

**How it shows.** A `set` sheet with no `--time` and no `--value` has E1 open, and the unit then reports it closed. The clerk adds a column for the district, and imports the sheet again. Nothing is listed,
E1 is open with no doubt, and `decide` gives a go. Tidying `Open` to `open` does the same.

**Cause.** Under `set`, a changed row is a new report, and the value is the whole row.

**Left to try.** If a key has been reported otherwise since its row was imported, compare the row by the columns that both versions have, with case folded. If those agree, list it as an unchanged row is listed.

**Test.** `ImportedReportsTest.norDoesANewColumnOfAValue`, which is expected to fail.
