# A live log's folds shut at each refresh

Status: fixed

Found by the independent test of the console at f41f734.

**How it showed.** They shut whenever an entry came.

**Cause.** The whole row was drawn again.

**Fix.** Each report keeps its element, and as many folds of older entries are open as before.

**Test.** In Chromium, `console.test.mjs`: "the folds of a log stay open as it grows". It fails on the build
before the fix.

**Cost.** None.
