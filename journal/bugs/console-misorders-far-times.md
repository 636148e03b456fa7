# A time past the year 9999 put a log out of order

Status: fixed

Found by the independent test of the console at f41f734.

**How it showed.** Entries were not newest first.

**Cause.** `Date.parse` gives no number for such a year.

**Fix.** Years are compared apart from the rest.

**Test.** In Chromium, `console.test.mjs`: "a log is newest first also past the year 9999". It fails on the
build before the fix.

**Cost.** None.
