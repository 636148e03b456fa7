# A long list froze the console

Status: fixed

**Found by** a trial of the pages in Chromium, with a map of 12,000 rows on a busy machine. Later "a long list comes whole" in `console.test.mjs` waited 300 s for the page in CI.

**How it showed.** The page did not answer.

**First cause.** Most of the work was not the map's. The browser laid out every row of the list below it, in view or not. So rows far down are now laid out when they come into view. With 9,000 placed rows and that rule on all of them, the page's thread took 2.1 s of processor time to the first map, where it had taken 6.6 s.

**Second cause, which that fix made.** Once the list was scrolled, each refresh measured every report to keep the reader's place. To measure something in a row that has not been laid out makes the browser lay that row out, and the list around it. So the work grew with the square of the rows.

It was paid again whenever the rows' text had changed. An age reads "just now" for a minute, and then counts seconds for another, so in that minute it was paid at every refresh. The test failed only when a busy machine had brought it to that minute. The first guess, that every refresh drew every row again, was wrong.

**Fix.** The rows in view are found by halving over the rows' own boxes, which are always known. Only their reports are measured.

| 2,950 rows, two refreshes, one run each | Layouts before | After | The page's thread before | After |
|---|---|---|---|---|
| Just after a scroll to the end | 2,640 | 8 | 21.7 s | 0.3 s |
| As the ages count seconds | 5,276 | 11 | 129.7 s | 0.7 s |

Nothing else in the console or at the desk measures rows. The roll call draws at most 1,000 rows, and the desk's list folds after 50.

**Cost.** The scroll bar of a long list is an estimate. A refresh still reads and compares all rows, which takes about 0.2 s of the page's thread for 2,950.

**Tests.** `console.test.mjs`: "a long list comes whole" checks that the last row is not laid out. "far down a long list" counts the layouts of a refresh, and finds 2,636 without the fix.
