# A mirror shows a thief's report with no word, though its unit knows of the revocation

Status: fixed

**Found by** a trial by the manual, in [mirrors and pouches](../trial-of-mirrors-and-pouches.md).

**How it showed.** A pouch brought the roster that revoked a unit, and no edition. The mirror showed that unit's report as before.

**Cause.** The answer is the edition's, and nothing compared its writers with the unit's newer roster.

**Fix.** A mirror never merges, so the value stays. While the unit's roster is longer than the edition's, answers name the edition's writers that are revoked.

**Test.** `PouchCommandsTest.aRosterThatComesWithNoEditionWarnsOfARevokedWriter`.
