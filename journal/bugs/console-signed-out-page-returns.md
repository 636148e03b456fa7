# A signed-out console showed its page again when offline

Status: fixed

Found by the independent test of the console at f41f734.

**How it showed.** The old results came back in place of the form.

**Cause.** Any failure but a 401 hid the form.

**Fix.** Only an answer from the hub hides it.

**Test.** In Chromium, `console.test.mjs`: "a page that was signed out stays so when the hub is out of reach".
It fails on the build before the fix.

**Cost.** None.
