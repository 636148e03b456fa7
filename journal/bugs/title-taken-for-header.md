# A title that equals the key's heading is taken for the header

Status: fixed

**Found by** the independent test of clients and connectors.

**How it showed.** `SHELTER,,` above `No,Shelter,Beds`, imported whole with `--key Shelter`, exited with 0. The keys were `No`, `1` and `2`.

**Cause.** The header was the first row with all the named columns. With one named column, a title is such a row.

**Fix.** If a later row also has them and has more cells, the file is refused with both lines. A row with an amount is taken for data, unless the first has only one cell.
The first version wanted the later row to be wider than all above it, and the test of that fix got past it with a subtitle (`title-with-subtitle-taken-for-header`).

A title that is as wide as its header [was fixed later](title-as-wide-as-header.md).

| Option | Why not |
|---|---|
| Take the later row | `Road,,` above `A1,road,closed` has the same shape, and its first row would be dropped with no word |
| Refuse any later row that has the heading | A key or a note may be the same word as a heading, in a sheet that is plainly headed |

**Test.** `CheckedRowsTest.aTitleThatIsAHeadingIsNotTakenForTheHeader`, which failed without the fix. The script now exits with 0.
