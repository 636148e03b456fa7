# Ordinary GeoJSON files are refused with no way out

Status: fixed

**Found by** the independent test of clients and connectors.

**How it showed.** Three files exited with 2. In one a feature left out the value's property, and `--skip-blank` did not help. One had `NAME` for `--key name`. One had times in milliseconds.

**Cause.** A property was looked up by its exact name, and a time was read only as a date.

**Fix.** Under `--skip-blank` a missing value is blank. A misspelt `--value` then leaves no rows, which is refused. A name matches in any case, if only one does. Thirteen digits that begin with 1 are
milliseconds. Ten digits stay refused, since `2027010514` is also a date.

**Test.** `CheckedRowsTest.aMapIsReadAsMapsAreWritten`. Three of its cases failed without the fix.
