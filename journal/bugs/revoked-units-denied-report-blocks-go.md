# A revoked unit's denied report still blocked a go

**Found by** a tester's script, `revoked-units-denied-report-blocks-go`. No release had it.

**How it showed.** A thief was revoked at the end of the log, and each key with a denied closure stayed a no-go.

**Cause.** Overruled lists the denied records that a cut-off keeps.

**Fix.** `DeniedReports` heeds only units in service.

**Test.** `UnheardUnitsTest.soDoesOnePastAQuotaUntilItsUnitIsRevoked`.

**Cost.** None.
