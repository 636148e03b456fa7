# A copy of a sheet with its dates respelt doubles a sum at a second unit, with no doubt

Status: fixed

Kind: Wrong. **Found by** the fix of [j4-edited-copy-at-another-unit](j4-edited-copy-at-another-unit.md), which left it.

**How it showed.** A spreadsheet saves `2027-01-05` as `1/5/2027` in every row, and a second unit imports that file.

**Cause.** Rows were compared in the text of all their cells.

**Fix.** `RowMark` brings each cell that is a date or a number to one form first. It goes by the text alone, since the two units may give different options.

**Options.**

- Only key and amount. That doubted 277 of 13,908 pairs of real separate sheets, where whole rows doubted none.
- All but the dates. A fixed ration on two different days would be in doubt.
- The parsed time. It [depends on the options](same-file-other-zone-doubles.md), and there may be none.

**Cost.** `1/5/2027` does not say which is the month, so 5 January and 1 May have one form. Two units' sheets that differ in nothing else are doubted.
Only English names of months are known.

**What is left.** [A copy that has changed in more than spelling](reworked-copy-at-another-unit.md).

**Test.** `ImportHistoryTest.aCopyWithItsDatesRespeltAtAnotherUnitIsInDoubt`, which was expected to fail, and `RowMarkTest`.
