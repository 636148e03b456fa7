# An array of 200,000 items could not be opened

Status: fixed

Found by the independent test of the console at f41f734.

**How it showed.** The fold was empty, after an exception.

**Cause.** All items were arguments of one call.

**Fix.** A fold shows 2,000 items, and another fold for the rest.

**Test.** In Chromium, `console.test.mjs`: "a very long array opens part by part". It fails on the build before
the fix.

**Cost.** None.
