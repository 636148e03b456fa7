# With 900 units, the console never works over 128 kbit/s

Status: fixed

**Found by** an independent test of clients at f6152732, in Chromium on a shaped link.

**How it showed.** For 90 s the page said "No answer from this hub", while a fresh query and the status took 1.5 s together.

**Cause.** Every fifth poll of the status also asked for the roll call, 101 kB at 900 units, with the same 5 s of patience. A failure
reset the count, so every later poll asked for it too.

**Fix.** The roll call is a request of its own, for which nothing waits. It has five minutes, and then rests four times as long as it
took. A longer patience for the one request would have let the status go stale during each roll call.

**Test.** "a roll call that does not get through holds up neither the status nor a search" in `console.test.mjs`, which fails without
the fix. The script exits with 0.
