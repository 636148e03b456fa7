# A restored hub takes a revoked token

**Found by** a tester's script, `restored-hub-takes-revoked-token`.

**How it showed.** After its whole folder was put back, a revoked token read records again.

**Cause.** A hub's own tokens are files in that folder, and no peer knows of them.

**Fix.** `--restored` revokes them, unless `last-write` shows that only `data/` is old. The token `hub` stays, so that the operator is not locked out.

**Test.** `EraseTest.aRestoredHubOpensNothingWhileItIsLostAndDropsItsOldTokens`.

**Cost.** Those tokens must be added again. A replaced `hub` token, and a cluster token that only this hub had revoked, still come back.
