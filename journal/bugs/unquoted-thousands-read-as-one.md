# An unquoted 1,200 was read as 1

**Found by** a tester, as a lead.

**How it showed.** `water,1,200` under `item,n,remark` added 1.

**Cause.** A split number was looked for only if the row was wider than its header, or the next column had no heading.

**Fix.** `SplitAmounts` refuses it if the next column has no other number, and either has as many words or has a heading such as `remark`. Refusing every such pair of cells would stop any table with two columns of numbers.

**Test.** Rows of `CheckedRowsTest`.

**Cost.** A true remark of three digits may need `--thousands .`. Beside a column that has other numbers, or that is blank under another heading, a split amount is still read as two cells, since a sound file has the same bytes. `--total` catches it.
