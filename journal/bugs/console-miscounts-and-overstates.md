# Three lines of the console said more than it knew

Status: fixed

**Found by** a trial of the pages in Chromium.

**How it showed.** Past 100 keys with only denied reports, the rest went unmentioned. With hubs down, a saved photo was "Not saved". In an erasable kind, "2 contested" stood above "1 found".

**Cause.** Lists were cut with no mark. Too few shares in reach was taken for too few shares. The hub counts contests before it opens the reports.

**Fix.** Every cut list ends by saying so. A photo is "Not known to be saved". A whole list counts the contests that it shows.

**Cost.** None. The Counts view has no rows to look at, and still gives the hub's figure, which errs toward contested.

**Test.** `decisions.test.mjs` and `sealing.test.mjs`.
