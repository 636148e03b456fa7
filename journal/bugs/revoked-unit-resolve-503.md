# `/v1/resolve` at a revoked unit still answers 503

Status: fixed

Kind: promise. **Found by** an independent test of the latest fixes, at 4975f2df, as a gap in
[revoked-unit-invites-retry](revoked-unit-invites-retry.md).

**How it showed.** `/v1/append` and `/v1/decide` gave 403, and `/v1/resolve` gave 503.

**Cause.** Only the append knew of the 403, and a resolve fails at its read, before that.

**Fix.** Both routes ask the unit first, whatever state the hub is in.

**Test.** `DispatchApiTest.aRevokedUnitInvitesNoRetry`, whose new lines were seen to fail without the fix. The script exits with 0.
