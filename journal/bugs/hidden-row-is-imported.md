# A workbook's hidden row was imported unasked

Status: fixed, but for the cases under "What is left"

**Found by** [a review of the manual's warnings](../warnings-that-look-like-faults.md).

**How it showed.** A tab showed one load of 100, and had a hidden row of 50. The sum was 150, with no question.

**Cause.** `TabLines` did not read a row's `hidden` flag.

**Fix.** `HiddenLines` lists such a row, under every op, unless it counts already or a filter in use would leave it out. The filter may be the tab's or a table's. An add of 0 is not listed.

| Weighed | Why not |
|---|---|
| Refuse every hidden row | A filter that was left on, and old rows that were hidden to shorten a ledger, have the same flag |
| Leave hidden rows out | To shorten a ledger would then drop its loads |
| Pass all rows in a filter's range | Many ledgers always have the buttons on. A row that the filter would show was hidden by hand |

**What it cost.** A ledger that has hidden rows at its first import is asked about once. It is asked again while the unit cannot read the earlier rows, and for a hidden report that `--older skip` leaves out.

**What is left.** The first two have the bytes of clean work.

- A row that was hidden by hand passes if the filter would hide it too. A filter by a rule, a date or a colour is not worked out, so it covers its whole range.
- A new hidden row passes if it is above an old one that is equal in every cell.
- A row counts if only a cell that is not imported is struck through. A corrected remark looks the same.

**Test.** `HiddenLinesTest`. A filtered row and a hidden one were also tried on real hubs, in a file that LibreOffice wrote. No file from Excel was at hand.
