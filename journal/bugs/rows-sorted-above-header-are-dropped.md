# Rows that a sort had put above the header were dropped

**Found by** a tester's script, `rows-sorted-above-header-are-dropped`. Release 0.4.0 has it.

**How it showed.** `beans,100,`, `flour,2000` and `R12,closed` each passed for a title, and `import` exited with 0.

**Cause.** A line was a row only if it had no blank cell, and an amount that could not be a year.

**Fix.** A line is also a row if it fills the named columns as some row below does, with numbers where that has numbers.

**Test.** Five cases in `CheckedRowsTest`.

**Cost.** A title that fills those columns needs `--header`.
