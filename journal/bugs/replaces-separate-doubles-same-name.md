# With `--replaces`, `--separate` counts a file twice that was fetched again

Status: fixed

Kind: Wrong, and brought by [the fix for `--separate`](separate-ignored-for-same-rows.md). **Found by** an independent test of the fixes to imports, on real processes, at ce0f335c.

**How it showed.** A file is imported, fetched again, and imported with both options in place of another. The sum is 200 for 100.

**Cause.** Two places asked whether equal rows were another file's, and only one refused a file of the same name.

**Fix.** Both ask one method.

**Test.** `SameRowsTest.aFileThatWasFetchedAgainDoesNotCountTwiceInPlaceOfAnother`.
