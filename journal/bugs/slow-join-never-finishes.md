# `join` fails if the roster takes over a minute

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** `muster join --via` failed every time with 12,000 units at 64 kbit/s.

**Cause.** A joining node only listened, and the hub closes a connection that is silent for 60 s.

**Fix.** The node pings every 10 s while it reads. Counting the hub's writes as life was not tried: the system's
buffer can hold minutes of such a link.

**Test.** `JoinersTest` shows the first ping. Only the script shows the whole minute. The script exits with 0
after the fix.

**Cost.** None.
