# A peer that was never heard was shown as 0 records behind

Status: fixed

Found by the independent test of the console at f41f734.

**How it showed.** It showed after a restart of the hub while that peer was down.

**Cause.** With no inventory the lag is 0.

**Fix.** The console and `status` say `unknown`. The JSON still has 0 there, with no `heard_ms`.

**Test.** In Chromium, `console.test.mjs`: "a peer that was never heard is not shown as up to date". It fails on
the build before the fix.

**Cost.** None.
