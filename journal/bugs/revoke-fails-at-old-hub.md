# `revoke` denies that a unit exists at a hub of 0.1

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** It could revoke nobody there.

**Cause.** It always asked for `NAME@ORDINAL`.

**Fix.** It uses the name by which that hub's roster knows the unit.

**Test.** `SigningTest.aRevocationAsksForAUnitByItsPlainName`, which fails without the fix.
The script `revoke-fails-at-old-hub` now exits with 0.
