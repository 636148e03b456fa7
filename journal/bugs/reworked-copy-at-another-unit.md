# A copy of a sheet in which most rows have changed doubles a sum at a second unit, with no doubt

Status: open

Kind: Wrong. It is what the fixes of [edited](j4-edited-copy-at-another-unit.md) and [respelt](respelt-copy-at-another-unit.md) copies leave.

**How it shows.** A second unit imports a copy that has a new or renamed column, or over half of its rows edited. Just half is enough if both files
have [only keys and round amounts](short-sheets-doubted-by-chance.md). So too with a copy of a sheet that 0.1 or 0.2 imported, whose rows have no
sample, if it is edited at all or read with another `--time` or `--zone`.

**Cause.** Rows are compared in all their cells.

**Tried.** Comparing only key and amount finds a new column. It also doubted 277 of 13,908 pairs of real separate sheets, where whole rows doubted none.
A second depot's own sheet of fixed rations, with a column for its name, is the same to the byte as such a copy. No column could then keep it out of
doubt, and every go on those keys would stop each day.

**Test.** `ImportHistoryTest.aCopyWithANewColumnAtAnotherUnitIsInDoubt`, expected to fail.
