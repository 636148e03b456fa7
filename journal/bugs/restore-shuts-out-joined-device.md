# After a restore, a device that had joined in time was refused as late

Status: fixed

**Found by** an independent test of the operator's tools, with a script of this name.

**How it showed.** The device had no record in the last export, and its invitation had since expired. It could not give back a saved closure.

**Cause.** An empty log was taken to show that no device had come.

**Fix.** For 30 days after a forced change that replaces every hub, earlier invitations do not expire, unless they were withdrawn.

**Cost.** In that time a spare invitation that had only expired is good again.

**Test.** `InvitationsTest.afterARestoreADeviceWithNoRecordInTheExportIsNotTooLate`.
