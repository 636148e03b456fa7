# Find said that no decision had a ref that it had in capitals

Status: fixed

**Found by** a trial of the pages in Chromium.

**How it showed.** `truck-1` gave "0 found, among all that were saved", though `TRUCK-1` is the same ref.

**Cause.** A hub lists keys by their bytes, and refs are compared by their folds.

**Fix.** The page asks the hub for the ref's look-alikes among decisions and cancellations, and lists each, and the typed text in capitals and small letters, all at one proof. So it has no rule of its own for which refs are one. Reading every decision and filtering in the page was rejected as too much for a thin link. It does that with the mirror, which is local.

**Cost.** Up to four more small reads, and one or two for each spelling. The mere start of a ref in mixed case must still be typed as it is spelt, which the page says when it finds nothing.

**Test.** `desk.test.mjs`: "a ref is found however it is spelt".
