# A revoked unit tells a phone "Saved"

Status: fixed

**Found by** the script `phones/revoked-unit-tells-phone-saved`, on release 0.4.0.

**How it showed.** A closure reached the hubs past the unit's cut-off. The phone's retry got 201.

**Cause.** The revocation was looked at only if the records were unsaved.

**Fix.** The unit's verdict compares each position with the cut-off. A form before it is still told 201.

**Test.** `PhoneFaultsTest.aRetryIsRefusedOnceARevocationHasCutItsRecordsOff`.
