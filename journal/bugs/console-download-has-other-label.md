# The console called a proof provisional that `verify` called complete

Status: fixed

Found by the independent test of the console at f41f734.

**How it showed.** It showed at a hub that had just been cut off.

**Cause.** The page gave the label of its fresh read, and the file was signed later, with no need to be fresh.

**Fix.** When the page says provisional, it has the hub sign the file as provisional.

**Test.** In Chromium, `console.test.mjs`: "a proof that the page calls provisional is so to verify". It fails
on the build before the fix.

**Cost.** None.
