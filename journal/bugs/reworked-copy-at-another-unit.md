# A copy of a sheet in which most rows have changed doubles a sum at a second unit, with no doubt

Status: fixed

Kind: Wrong. It is what the fixes of [edited](j4-edited-copy-at-another-unit.md) and [respelt](respelt-copy-at-another-unit.md) copies leave.

**How it shows.** A second unit imports a copy that has a new column with something in it, or over half of its rows edited. Just half is enough if both files
have [only keys and round amounts](short-sheets-doubted-by-chance.md). So too with a copy of a sheet that 0.1 or 0.2 imported, whose rows have no
sample, if it is edited at all or read with another `--time` or `--zone`.

**Cause.** Rows are compared in all their cells.

**Fixed.** A row's mark was made from its JSON, with the headings. It is now made from the filled cells alone, in any order. So a copy whose headings
were renamed or translated, or that has a new empty column, is in doubt. Two rows that only swap two cells now pass for one.

**Tried.** Comparing only key and amount finds a new column. It also doubted 277 of 13,908 pairs of real separate sheets, where whole rows doubted none.

**Why no rule could tell the rest.** One unit imports `item,n / water,500 / rice,71`. A second imports one of these:

| The second file | As a copy | As a sheet of its own |
|---|---|---|
| `item,n,depot / water,500,South / rice,71,South` | Someone noted where the delivery went. Water is 500 | South got the same ration. Water is 1,000 |
| `item,n / water,450 / rice,64` | Someone recounted both rows. Water is 450 | Another delivery. Water is 950 |

Each pair gives the same files, commands and records. To doubt the copy is to doubt the other, and for the second line that is every sum to which two units
add by import. For the first, it is every depot that follows the manual and names itself in a column. Hubs know only the key, amount and time of a row
that 0.2 imported, so any copy of one that differs at all is such a pair too.

**Fix in 0.4.** With [`--sheet`](../sheets.md), one version counts whatever was changed. With no name, one key and amount in common is enough for a doubt, so the
first line of the table is in doubt. The second is a stated limit.

**Test.** `UnnamedImportsTest.aReworkedCopyAtAnotherUnitIsInDoubt` and `NamedSheetsTest.rivalVersionsAreInDoubtUntilOneIsImportedWithAHub`.
