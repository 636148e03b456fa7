# Many short headers fill a hub's heap

Status: fixed

**Found by** the independent test of readers at f41f734.

**How it showed.** 4,000 unfinished requests ended the hub.

**Cause.** Bytes were bounded, and not the objects made of them.

**Fix.** A request has at most 128 headers, and there are at most 512 strangers. See [strangers at the
API](../strangers.md).

**Test.** `StrangersTest.manyShortHeadersAreRefusedBeforeTheyEnd`. The script `tokenless-headers-kill-hub` now exits
with 0.
