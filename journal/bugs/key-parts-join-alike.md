# `A/1`, `2` and `A`, `1/2` make one key

Status: fixed

**Found by** a reading of the code in the independent test of imports at f41f734.

**How it showed.** Read in the code.

**Cause.** Parts are joined with `/`, which is not escaped.

**Fix.** A file with both is refused. Escaping would give the rows of existing sheets new keys, and split their
sums. Two such rows in different files still share a key, as the manual's rule for joining says.

**Test.** `CheckedRowsTest.anUnclearFileIsRefused`, with `anOrdinaryFileGivesItsRows` for the files that must still
pass.
