# A copy of a sheet in which most rows have changed doubles a sum at a second unit, with no doubt

Status: open

Kind: Wrong. It is what the fix of [j4-edited-copy-at-another-unit](j4-edited-copy-at-another-unit.md) leaves.

**How it shows.** A spreadsheet saves `2027-01-05` as `1/5/2027` in every row, and a second unit imports that file. So too with a new column,
or with an edited copy of a sheet that 0.1 or 0.2 imported, whose rows have no sample.

**Cause.** Rows are compared in all their cells.

**Tried,** in the model of that fix. Comparing only key and amount finds such copies. It also doubted 277 of 13,908 pairs of real separate sheets,
where whole rows doubted none. No column could then keep two depots' fixed rations out of doubt, and every go on them would stop each day.

**Test.** `ImportHistoryTest.aCopyWithItsDatesRespeltAtAnotherUnitIsInDoubt`, expected to fail.
