# A restore lets a revoked phone in

Status: fixed

**Found by** the script `phones/restore-lets-revoked-phone-in`, on release 0.4.0.

**How it showed.** A phone that was revoked after the backup reopened a road.

**Cause.** A revocation only deleted a file.

**Fix.** It also appends a record that names that password, and the gateway follows its log before it admits anyone. A phone that is added later under the same name is not affected.

**Test.** `PhoneFaultsTest.aRestoredUnitKnowsTheFormsAndRevocationsSinceItsBackup`, and `SubmissionsTest.aRevocationInTheLogEndsOnlyThePasswordThatItNames`.

**Cost.** `device revoke` waits for a hub, and warns if none has saved the record. A restored unit must reach a hub to learn of it.
