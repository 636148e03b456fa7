# A map of many rows froze the console

Status: open, though lessened

**Found by** a trial of the pages in Chromium, with 12,000 rows on a busy machine.

**How it showed.** The page did not answer.

**Cause.** Most of the work was not the map's. The browser laid out every row of the list below it, in view or not.

**Fix.** Rows far down are laid out when they come into view. With 9,000 placed rows and that rule on all of them, the page's thread took 2.1 s of processor time to the first map, where it had taken 6.6 s. That is one run each, on a busy machine. Each refresh still reads and compares all rows, which took 3.9 s of the next 12, and 5.9 s before.

**Cost.** The scroll bar of a long list is an estimate.

**Test.** `console.test.mjs`: "a long list comes whole" checks that the last row is not laid out. The cost of a refresh has no test.
