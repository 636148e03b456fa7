# A planned change of the authority's key silenced every mirror

Status: fixed

**Found by** [a trial](../trial-of-installing-keys-and-the-desk.md), as the price of [an earlier fix](mirror-outlives-its-tokens-key.md). A pouch brought the rotation to a depot with no link, and the depot lost its last known roads.

**Cause.** One rule served for both a rotation and a recovery.

**Fix.** After a rotation that the authority signed itself, the mirror goes on answering, says that it is no longer renewed, and still stops an override. It shows only what its token fetched while it was good, which is on the unit's disk anyway.
The token's expiry still ends it, and so does `roster revoke-token --all` from the new key.

After a recovery it stops, as before. A thief may have made the token, and in the trial the edition had his false "open". If a new token comes before a new edition, answers say that the values may be a thief's.

**Tests.** `MirrorKeyChangeTest.aPlannedChangeOfKeysEndsOnlyItsRenewal` and `itStopsAnsweringOnceItsUnitHearsOfARecovery`. They replace the test that demanded silence after a rotation.
