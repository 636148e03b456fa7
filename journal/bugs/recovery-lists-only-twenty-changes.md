# A recovery listed only the last twenty changes

Status: fixed

**Found by** [a trial of installing, keys and the desk](../trial-of-installing-keys-and-the-desk.md).

**How it showed.** `roster recover` asks the operator to find the thief's first change in its list. The list began at record 15, and did not say that it was cut. A thief could hide a revocation behind twenty harmless changes, and one `revoke --unused` made fifteen.

**Fix.** It lists them all.

**Test.** `RotationTest.aThiefCannotPushAChangeOutOfTheRecoverysList`.
