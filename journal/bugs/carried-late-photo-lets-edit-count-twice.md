# An edit counted twice at a successor that had only a part of its form

**Found by** a tester's script, `carried-late-photo-lets-edit-count-twice`.

**How it showed.** Only a delivery's late photo was past the cut-off. After `carry`, an edit of its waybill got 201, and the sum doubled in no doubt. It was never released.

**Cause.** One record of a first version passed for all of it, so the edit took the amount for new.

**Fix.** `SubmissionNote.isWhole` wants the record with the index 1, or else a sending here of the first version and then of the newest, which writes what is lacking. Until then an edit gets 409.
The form has then gone to two units, so an edit of it raises the usual doubt.

**Test.** `SubmissionsTest.aUnitThatWasLeftOnlyTheEndOfASubmissionTakesNoEditUntilItHasTheRest`, at every cut-off.

**Cost.** None.
