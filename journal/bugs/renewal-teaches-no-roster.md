# A unit learns no roster from `muster mirror`

Status: fixed

**Found by** a trial by the manual, in [mirrors and pouches](../trial-of-mirrors-and-pouches.md).

**How it showed.** A kind was made erasable. `muster mirror` then renewed that very kind, and the unit went on to queue it in the clear. A pouch would have carried it so for good. And after hubs had refused its revoked token, the mirror went on answering.

**Cause.** The reply's roster served only to check the edition. Only a running unit, with a link of its own, kept a new one.

**Fix.** If the edition's roster is longer, the command fetches the signed one and gives it to the unit as a pouch would. A token that hubs refuse gets no roster, so the command then opens the unit's own link.

**Test.** `PouchCommandsTest.aUnitHearsOfAProtectedKindWhenItsMirrorIsRenewed`, and `MirrorCommandsTest.aMirrorHasNoMoreThanItsTokenMayRead`.
