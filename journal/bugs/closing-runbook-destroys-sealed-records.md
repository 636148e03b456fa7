# Closing an operation destroyed the keys to its sealed records

**Found by.** A tester, with the script `saved/closing-runbook-destroys-sealed-records`.

**How it showed.** `export` said "It is not encrypted", every check passed, and the runbook then had every key destroyed.

**Cause.** The runbook and both commands were written before kinds could be sealed.

**Fix.** `export` and `verify` name every kind that was ever sealed, and say which key must be kept. The runbook keeps that key, and tries
it on the copy before anything is wiped.

**Test.** `ExportFaultsTest.exportAndVerifySayWhichKeysSealedKindsNeed`.

**Cost.** None.
