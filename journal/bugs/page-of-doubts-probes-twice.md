# A page of doubts asked the index the same thing twice

**Found by** `IndexTest.theDoubtsOfAPageDoNotVisitEachKeyOfAnImportThatWasUndone`.

**How it showed.** A page of ten keys took 301 moves of a cursor, and the bound is 300.

**Cause.** A count of the moves by caller showed no growth with the keys. The check for rival corrections, new in version 2 of a query, asked once more for each series whether it has flags.

**Fix.** `OpenSeries` remembers that answer, as it does its fold. The bound stands.

**Cost.** None.
