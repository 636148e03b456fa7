# After a restore under 0.4.0, an edit did not count

**Found by** a tester's script, `upgraded-note-of-repeat-voids-edit`.

**How it showed.** A delivery of 100 was sent again to a unit that was restored under 0.4.0. After the upgrade, an edit to 10 got 201. The sum stayed 100, in doubt.

**Cause.** The old note has the ids of the repeats, so the edit superseded only those. The same happened with no upgrade, when the first sending was on another branch of a forked log.

**Fix.** Any record of a submission that the log or another branch has, and the note lacks, goes into `StrayRecords`. An edit that supersedes a record also supersedes the strays of earlier versions that stand beside it.

Putting the first record in the note in place of its repeat was rejected. An edit that 0.4.0 wrote lists the repeat, so the first would seem to stand, and a retry would withdraw it.

**Test.** `SubmissionsTest.anEditAlsoReplacesTheRecordOfWhichTheLastReleaseNotedOnlyARepeat`, and for a fork `PhoneFaultsTest.aRestoredUnitWhoseLogForksAdmitsNoRevokedPhoneAndItsEditsCount`.

**Cost.** A small file for each such submission.
