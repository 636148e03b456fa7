# The console did not say that its proof holds no answer

**Found by** a tester, in Chromium.

**How it showed.** **Download proof** could be taken for a proof of the search on the page.

**Cause.** The button proves the hub's copy, and nothing said so.

**Fix.** Its note says so, and names the command that proves an answer. The console still cannot download an answer's proof.

**Test.** `console.test.mjs`: "a complete proof downloads, and verifies".

**Cost.** None.
