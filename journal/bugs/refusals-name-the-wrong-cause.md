# Three refusals of `import` gave advice that could not help

Status: fixed

**Found by** a review with real files at 0833b67e.

**How it showed.** `n/a` and `#DIV/0!` were told to give `--thousands`. `4 Mar 2026` was called ambiguous. `#sector` did not find `#sector+cluster+name`.

**Cause.** Each kind of cell had one message, whatever it held. Hashtags were compared as whole strings.

**Fix.** `--thousands` is offered only for digits in groups. Only a date of bare numbers is ambiguous, and another is offered a pattern that reads it.
A hashtag finds the one column that has it and its attributes, in any order, if none has it exactly.

**Test.** Rows of `CheckedRowsTest.anUnclearFileIsRefused` and `anOrdinaryFileGivesItsRows`.
