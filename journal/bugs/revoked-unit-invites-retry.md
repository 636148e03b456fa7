# A revoked unit answers 503, which invites a retry that cannot succeed

Status: fixed

Kind: promise (nothing is written). **Found** as a lead by an independent test of the unit's API.

**How it showed.** `/v1/decide` and `/v1/append` gave 503, which the description keeps for a failed disk or a unit that is stopping.

**Cause.** The refusal was a plain `IOException`.

**Fix.** It has its own class, `UnitRevokedException`, and the API answers 403. Commands still exit with 1.

**Test.** `DispatchApiTest.aRevokedUnitInvitesNoRetry`, seen to fail without the fix.
