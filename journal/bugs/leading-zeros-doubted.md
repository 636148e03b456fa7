# Two sheets that differ only in `0012` against `12` are in doubt

Status: not a bug

**Found** as a lead, from the code of [the fix for respelt copies](respelt-copy-at-another-unit.md).

**How it shows.** One unit imports `item,n,ref / water,500,0012`, and another `item,n,ref / water,500,12`. The sum is 1,000, with the doubt `imported_twice`.
With `0013` in the second file there is none.

**Why it is no bug.** A spreadsheet that opens the first file and saves it writes just the second. So these bytes are a copy, or else two deliveries whose keys,
amounts and waybills agree but for zeros. The doubt says that the sum may count twice, which is true, and one `resolve` ends it. Keeping the zeros would double
each such copy in silence. The records themselves keep `0012`.

**Test.** `RowMarkTest.onlySpellingIsLeftOut`.
