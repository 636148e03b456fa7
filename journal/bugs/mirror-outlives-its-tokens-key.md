# A mirror answers under a token whose key was replaced

Status: fixed

**Found by** [the independent check of the field features](../independent-check-of-the-field-features.md). After `roster rotate`, hubs refused the old key's tokens, but mirrors that had been made with them went on answering.
The manual says that such tokens end, and that a mirror shows no more than its token may read. An authority that had rotated would see no need to revoke them too.

**Cause.** The unit looked only at the token's expiry and at the roster's revoked tokens.

**Fix.** It also refuses a token that a replaced key signed. A key that its roster does not know is let through, since a new token may reach a depot before the rotation does.
The cost is that a depot with no link needs its new token along with the pouch that brings the rotation.

That cost was too high, and the rule [now holds only for a recovery](rotation-silences-mirrors.md).

**Test.** `MirrorKeyChangeTest.itStopsAnsweringOnceItsUnitHearsOfARecovery`.
