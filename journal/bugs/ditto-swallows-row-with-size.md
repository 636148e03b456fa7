# Two ditto marks swallow a row again, if a number is followed by a cell such as `100 kg`

Status: fixed

**Found by** an independent test of the latest fixes, on real processes, at 8612e94f.

Kind: wrong. Came back with 884b79d9: its parent refuses the file, and 0.2 takes it.

**Promise.** importing.md: a stray quote is refused, and nothing is written.

**How it shows.** `A,4,100 kg,"` and `B,3,100 kg,"` under `key,value,size,note`. The import exits with 0, and a `complete` read has no B.
So too with a cell of one space (argument `space`).

**Cause.** `CsvLines.PROSE` takes the real delimiter in `3,100 ` for a thousands mark, and that in `, ` for prose. The line is then one short of a row.

**Control.** `kg 100`: refused.

**Fix.** Every delimiter counts when `StrayQuotes` asks whether a cell's lines are rows. A quote that stands alone is then enough to
refuse the file. See [the design](../quotes-and-totals.md).

**Test.** `CheckedRowsTest.dittoMarksBesideASizeAreRefused`, which failed before, and `RandomSheetsTest.dittoMarksNeverSwallowARow`.
The script exits with 0 in both forms.
