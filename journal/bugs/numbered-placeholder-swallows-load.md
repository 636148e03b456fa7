# Two loads under `pending 1` counted as one

Status: fixed

**Found by** a tester's script, `numbered-placeholder-swallows-load`.

**How it showed.** Two teams' forms had that waybill and one amount. One truck was missing from the sum, with no doubt.

**Cause.** Any name with a digit passed for a serial number.

**Fix.** In [version 4](../fourth-query-version.md), a word with a number below 100 is no serial number, unless one unit has a take under it. A code is short, or in capitals and joined to its number, as in `WB-1` and `UNICEF-1`.

**What it cost.** One load that is entered twice under a name such as `Oxfam 7` is in doubt.

**What is left.** `PENDING-1` and `pending 100` have the form of a real waybill.

**Test.** `trucks.txt`. `LaterVersionTwinTest` holds the index to the merge.
