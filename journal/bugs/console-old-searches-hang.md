# Pressing Search many times hung the console

Status: fixed

Found by the independent test of the console at f41f734.

**How it showed.** At a provisional hub it hung for 30 s, and blamed the hub.

**Cause.** Replaced searches kept their requests, and so the browser's few connections.

**Fix.** A new search aborts them.

**Test.** In Chromium, `console.test.mjs`: "a new search drops the request of the one before". It fails on the
build before the fix.

**Cost.** None.
