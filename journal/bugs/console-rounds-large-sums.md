# The console rounded a sum over 2^53 in some browsers

Status: fixed

Found by the independent test of the console at f41f734.

**How it showed.** It was seen in Firefox 134.

**Cause.** Keeping a number's text relied on `JSON.rawJSON`.

**Fix.** A number that JavaScript would change is put in quotes before parsing, in every browser.

**Test.** In Chromium, `console.test.mjs`: "a sum stays exact in a browser that cannot keep the source of a
number". It fails on the build before the fix.

**Cost.** None.
