# A reader that moves between hubs can miss that one was paused

Status: fixed

**Found by** reading `HubClient`, and shown by `ReadRequestsTest` on two mock hubs.

**How it showed.** A reader with a cluster token asked two hubs for a fresh answer. The clock of the second was two hours slow. The first was then paused
for an hour and lost its links, and the reader took its old copy for `complete`.

**Cause.** [The reader's check for a pause](paused-machine-says-complete.md) remembers how far behind the hub's clock was when the hub last proved itself current.
That was one number in the client, written when a client had one hub. Several hubs are now asked at once, and the last to answer set it, even if it had
lost the race. The number also never went below zero, so a hub with a fast clock could be paused unnoticed for as long as its clock was ahead.
Likewise, one answer from a hub of 0.3 stopped the client from asking any hub for patches, which cost only bytes.

**Fix.** Each `HubConnection` has its own `ClockLag`, which may be negative, and its own note about patches.

**Tests.** The three of `ReadRequestsTest`.
