# Unknown `Expect` headers fill a hub's heap

Status: fixed

**Found by** the independent test of readers at f41f734.

**How it showed.** One connection with no token, which read no reply, ended the hub.

**Cause.** The aggregator queued a 417 for each, and kept the connection.

**Fix.** The first is refused and the connection closed. Any stranger that asks while its replies are unread is
closed too. See [strangers at the API](../strangers.md).

**Test.** `StrangersTest.anUnknownExpectationGetsOneRefusal`. The script `tokenless-expect-kills-hub` now exits with
0.
