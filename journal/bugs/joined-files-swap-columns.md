# A second header becomes a record

Status: fixed

**Found by** the independent test of imports at f41f734.

**How it showed.** Two files were joined, with their columns in different orders. The second header was imported,
and its rows took the wrong column.

**Cause.** Only an exact copy of the header was recognised, and not one after a byte-order mark.

**Fix.** The mark is dropped at the start of any line, and a repeat is known in any case. A row that is mostly
headings, or whose key is its own heading, is refused. One cell that equals a heading stays data, because a column
`type` can well say `road`.

**Test.** `CheckedRowsTest.anUnclearFileIsRefused`, with `anOrdinaryFileGivesItsRows` for the files that must still
pass. The script `joined-files-swap-columns` now exits with 0.
