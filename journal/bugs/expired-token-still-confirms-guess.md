# A desk whose token had expired still confirmed a guess

Status: fixed

**Found by** [a trial](../trial-of-key-files-tokens-and-samples.md), with a script of this name.

**How it showed.** A desk's cluster token for casualties expired. The hub was up, and a plain read was refused. But the dry run of an override passed for the name in the unit's own report, and was a no-go for any other. So it was with a hub's own token that expired while that hub was down.

**Cause.** [`DeskHub.mayRead`](dry-run-confirms-guess-while-hub-is-silent.md) looked at a token's kinds and its revocation, and not at its end. The note of a hub's own token had no end at all.

**Fix.** `/v1/token` gives `expires_millis`, the note keeps it, and one check serves both sorts of token. A token of a key that has been recovered reads nothing either, as at a mirror. That case has no test of its own.

**Cost.** Once its token has expired by the unit's clock, a desk's override needs `--despite` on keys that the unit has seen.

**Test.** `DeskTokensTest.norDoesATokenThatHasExpired`.
