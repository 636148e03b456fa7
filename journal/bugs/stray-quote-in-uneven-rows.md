# Two stray quotes still swallow rows that differ in their commas, and prose is refused

Status: fixed

Found as a lead by the independent test of the fixes to units and imports at 7272d48.

**How it showed.** With a ditto mark in two rows and `wet, torn` in a row between, the import exited with 0 and lacked two rows.
The same rule refused good files. The descriptions of a real sample were wrapped at 0, 40 and 100 characters, and put in files
of two to four columns in each order. It refused 5 of the 27.

**Cause.** A cell was refused only if every one of its lines had exactly a row's number of delimiters, and commas in prose counted.

**Fix.** It is refused if two of its lines have at least that number. A mark with a space after it does not count, unless the row
above is written so, and nor does one between thousands. All 27 files pass. So do all that 0.2 took of 598 dry runs on five
samples and their variants, with the same ids and totals.

The rule was [replaced again](../quotes-and-totals.md).

**What no rule can tell.** Such a file is valid CSV. A line such as `Gorkha,Gandaki,Nepal` in a note of a narrow file is refused.
What still passes has [its own file](inch-mark-closes-stray-quote.md).

**Test.** `CheckedRowsTest`. Six of its new unclear files were seen to pass without the fix.
