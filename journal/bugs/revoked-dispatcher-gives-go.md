# A revoked dispatcher gives a go

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** It could read a hub but not write to one, and its take never counted.

**Cause.** Nothing looked the unit up in the proof's roster.

**Fix.** A proof that shows the unit revoked gives a no-go, with that reason. `resolve` refuses too.

**Test.** `OwnRecordsTest.aRevokedUnitGivesNoGoThoughOnlyItsReadShowsThat`. It fails without the fix. The
script exits with 0.

**Cost.** None.
