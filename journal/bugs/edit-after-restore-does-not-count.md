# An edit after a restore does not count

Status: fixed

**Found by** the script `phones/edit-after-restore-does-not-count`, on release 0.4.0.

**How it showed.** A delivery of 100, saved after the backup, was sent again and edited to 10. The phone got 201, and the sum stayed 100.

**Cause.** The restored unit had no note, wrote repeats, and the edit superseded those.

**Fix.** Notes are made from the log, also from the part that a restore skipped. See [the design](../notes-from-the-log.md).

**Test.** `PhoneFaultsTest.aRestoredUnitKnowsTheFormsAndRevocationsSinceItsBackup`, and `PhoneReportsModelTest`.

**Cost.** A unit that knows of such a gap answers phones with 503 until a hub has shown it.
