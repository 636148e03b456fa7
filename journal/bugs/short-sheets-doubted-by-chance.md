# Two depots' short sheets of round amounts are in doubt by chance

Status: fixed

Kind: Stop. **Found by** the model of [j4-edited-copy-at-another-unit](j4-edited-copy-at-another-unit.md), whose fix brought it.

**How it showed.** One unit imports `water,500 / rice,25`, and another `water,500 / rice,200`. Half the rows are the same, so no go on either key.

**Cause.** One shared row was enough, however little it said.

**Fix.** A sample says whether its sheet is plain: nothing but keys, and amounts that end in 0 or 5. Two plain sheets must share more than half.

**Options,** in that model. Each number is the pairs in doubt.

| Pairs of sheets | Half, as before | Always more than half | **More if both are plain** |
|---|---|---|---|
| 986 unrelated, with 2 rows of an item and one of ten round amounts | 184 | 0 | 0 |
| 1,000 such with 4 rows | 46 | 8 | 8 |
| 1,000 such with 5 rows | 8 | 8 | 8 |
| 13,908 real separate sheets, cut down to item and amount | 277 | 47 | 218 |
| 1,000 copies with a tenth of the rows edited | 1,000 | 996 | 1,000 |
| 1,000 with three tenths edited | 964 | 905 | 964 |
| 1,000 copies of two real rows, with one edited | 1,000 | 0 | 1,000 |
| 1,000 copies of two plain rows, with one edited to a round amount | 1,000 | 0 | 0 |

**Cost.** The last line: such a copy is the same to the byte as an unrelated sheet, and now [goes unnoticed](reworked-copy-at-another-unit.md), as in 0.2.
Chance still grows with the number of pairs, so daily sheets need a column for the date, the depot or the waybill.

**Test.** `ImportHistoryTest.twoSheetsOfRoundAmountsThatAgreeInOneAreInNoDoubt`.
