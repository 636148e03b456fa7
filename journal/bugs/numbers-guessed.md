# `1,00` counts 1, and `1.23457E+11` is taken as exact

Status: fixed

**Found by** a reading of the code in the independent test of imports at f41f734.

**How it showed.** Read in the code.

**Cause.** Two zeros after any mark passed as a fraction, even after the declared mark between thousands. Under
`set`, any scientific form became a number.

**Fix.** The first is refused. The form in which a spreadsheet rounds twelve digits or more stays the text that it
is; `add` already refused it.

**Test.** `CheckedRowsTest.anUnclearFileIsRefused`, with `anOrdinaryFileGivesItsRows` for the files that must still
pass.
