# A title that has the key's heading, and as many cells as the header, is taken for the header

Status: fixed

Kind: Wrong, as in 0.2. **Found by** the work on [titles](title-taken-for-header.md), whose fix leaves it.

**How it shows.** `SHELTER,5 Jan / No,Shelter / 1,Alpha / 2,Beta` is imported under `set` with `--key Shelter` and no `--value`. The keys are `No`, `1` and `2`.

**Cause.** The header is the first row that has all the named columns, unless a wider row below has them too.

**Why no rule could tell.** `Road,Type / A1,road / A2,track` with `--key road` has the same shape: the name is in the first cell of the first row, and in the second of the next.
That file is plain, and its first row is the header. A rule gives both one result.

| Rule | What it does to the plain file |
|---|---|
| Take the later row | Its keys are wrong, and `A1` is lost |
| Refuse both | An ordinary file cannot be imported, since no option names the header's line |
| Prefer the row that has the name in the same case | That is the later row in both |

**Fix in 0.4.** Both are refused, and the new `--header LINE` takes either.

**Test.** `CheckedRowsTest.norIsOneAsWideAsTheHeader`.
