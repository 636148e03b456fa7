# An unclosed quote and a later inch mark make one cell of the rows between them

Status: fixed

Kind: Wrong, as in 0.2. **Found by** the work on [quotes](../quotes-and-totals.md).

**How it showed.** `A, 1, "wet / B, 2, pipe 2"` was read as one row with a note of two lines, and B was lost. So was `A,"wet / B,pipe 2"`.

**Cause.** A comma with a space after it was always taken for prose, and a file of two columns was never refused.

**Fix.** A cell's lines are compared with the file's own rows. A delimiter counts if it is written as in the row above, at any number of columns.

| 600 generated sheets each: right / refused / wrong | Before | If a word for an amount made a line no row | Now |
|---|---|---|---|
| An unclosed quote and an inch mark | 0 / 447 / 153 | 0 / 600 / 0 | 0 / 600 / 0 |
| A ditto mark, and another or an inch mark | 0 / 600 / 0 | 0 / 600 / 0 | 0 / 600 / 0 |
| Valid notes, full of commas | 600 / 0 / 0 | 600 / 0 / 0 | 600 / 0 / 0 |
| The same, with lines such as `rice,oil,salt` and blank ones | 404 / 196 / 0 | 505 / 95 / 0 | 404 / 196 / 0 |

These sheets have three to five columns, and are not those of the earlier table. The last column was measured under `set`. `add` had the rule of the middle one,
which [lost rows](stray-quote-swallows-row-with-no-amount.md).

**Cost.** A valid note that has a comma with no space after it now needs `--multiline` in a file of two columns.

**Why no rule could tell the rest.** This file has two meanings:

```
k,n,note
A,1,"Rice
wards 1,2,3"
```

A spreadsheet writes it for one row, with a note on three wards. A person types it for two rows, of which `wards 1` got 2 pipes of 3 inches. A reader
that takes [the valid one](note-ending-in-thousands-refused.md) loses the row. It is so wherever each swallowed comma lies between digits, or has a space that the row above lacks.
The command names the line.

**Fix in 0.4.** Both meanings are refused, and `--multiline` takes the valid one. [The guess about prose is gone](../asking-about-files.md).

**Test.** `CheckedRowsTest.norDoesOneInARowOfNumbers` and `aValidFileWithTwoReadingsIsTakenOnceTheUserHasChosen`.
