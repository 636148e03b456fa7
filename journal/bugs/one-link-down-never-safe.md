# With one link down, a relay never says that it is safe to stop

Status: fixed

**Found by** the independent test of the runbooks.

**How it showed.** Five hubs had one link of ten down. The hub that relayed for it objected for as long as that lasted, so a rolling restart could not end.

**Cause.** [The fix for a lone relay](only-relay-says-safe.md) left out every peer for which the hub relayed, whatever other links that peer had.

**Fix.** The hub notes the pairs that it relays for. Every hub reports to every other, so any other pair has a way without it. Enough working hubs must be joined by such pairs.

Reading the rule showed an error on the unsafe side too: a hub that has just come back is relayed for by nobody until it has found its routes. A peer now counts only five seconds after it is reached.

**Cost.** Each step of a rolling restart may wait up to five seconds longer.

**Test.** `SafeToStopTest`, in which both cases failed without the fix. The script now exits with 0.
