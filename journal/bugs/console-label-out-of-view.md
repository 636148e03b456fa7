# A long list's label scrolls out of view on a phone

Status: fixed

**Found by** CI on a new machine, with Chromium 156.

**How it showed.** The console's test "a long list comes whole, and on a phone both labels stay in view" failed every time. After a
scroll to the last of 2,950 rows, the list and its label were off the screen.

**Cause.** Rows had `content-visibility: auto`, so the browser scrolled by guessed heights, and then laid the rows out at their true
ones. That a reader sees whether a list is complete must not rest on such a guess.

**Fix.** Every row is laid out. The test is unchanged, and passes.

**Cost.** A long list takes longer to draw. It was not measured.
