# WB-007 and wb-7 were not refused, as the manual said

**Found by** an independent test of depot work.

**How it showed.** Two files had those names with one amount. Both counted.

**Cause.** The fold of a name drops leading zeros only if it has nothing but digits.

**Fix.** `RespeltNames` compares the stems of names.

**Test.** `NamedSheetsTest.aNamedRowWithAnotherKeyOrSpellingNeedsAWord`.
