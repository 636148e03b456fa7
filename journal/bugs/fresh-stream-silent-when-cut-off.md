# A stream that waits to be fresh is silent at a cut-off hub

Status: fixed

**Found by** an independent test of clients at f6152732. It is what was left of [stream-silent-too-long](stream-silent-too-long.md).

**How it showed.** With `fresh_ms=40000`, a dashboard that connected again after each 30 s of silence never got a byte: neither a
closure that the hub held, nor `provisional`.

**Cause.** Each poll waited all of `fresh_ms` anew, and the heartbeat is checked between polls.

**Fix.** A stream is fresh as of its request, however many polls that takes. The first waits 20 s at most, and later ones
3 s. Shorter waits alone would not do: where a fresh proof takes longer than one wait, no page would ever be complete.

**Test.** `ChangeEventsTest` adds up the waits that a stream asks for, and fails without the limits. The script exits with 0.
