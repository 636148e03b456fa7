# An unclosed quote and a later inch mark make one cell of the rows between them

Status: open

Kind: Wrong, as in 0.2. **Found by** the work on [quotes](../quotes-and-totals.md).

**How it shows.** `A, 1, "wet / B, 2, pipe 2"` is read as one row with a note of two lines, and B is lost. It takes a file of two columns, or one in which
every delimiter between the quotes could be prose or part of a number. The command names the line, and exits with 0.

**Cause.** The file is valid CSV, and the same to the byte as one with a note whose last line ends in a number.

**Tried.** Refusing every cell whose lines could be rows also refuses an address of two lines. Refusing those that end in a digit
would refuse `closed / landslide, km 4` and [notes that end in thousands](note-ending-in-thousands-refused.md).

**Test.** `CheckedRowsTest.anInchMarkDoesNotCloseAStrayQuote`, expected to fail.
