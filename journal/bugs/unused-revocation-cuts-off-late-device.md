# Revoking unused invitations cut off a device that came while the change travelled

Status: fixed

**Found by** [a trial of installing, keys and the desk](../trial-of-installing-keys-and-the-desk.md).

**How it showed.** `roster revoke --unused` was signed. A device then joined, and was told that its road closure was saved. `roster submit` said `Saved`, and the closure was gone from every answer. Nobody was told.
The authority is meant to be offline, so such a gap is ordinary.

**Cause.** "Unused" was checked only at signing. The signed records were plain revocations that keep nothing, so `submit` could not tell them from a thief's.

**Fix.** The change first withdraws those invitations, with an `Invite` that expires at 0. `submit` refuses it while the hub has records of such a unit, until the authority has revoked that unit again with a cut-off of its own choosing.
It looks once more after the change is saved, and fails with the same advice if a record came in that second.

| Other option | Why not |
|---|---|
| Only let the invitations expire | A lying hub could still take their records, and the units would be silent for ever |
| Hubs ignore the revocation if the unit has records | Hubs would differ on the roster, by what each had heard |
| Refuse every revocation that keeps nothing | That holds up the revocation of a stolen device |

**Test.** `InvitationsTest.aDeviceThatComesWhileThatChangeTravelsLosesNothingInSilence`.
