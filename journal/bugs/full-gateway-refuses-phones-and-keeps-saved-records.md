# A gateway on a full disk refused every phone

Status: fixed

**Found by** a trial of 0.5.0 on real processes.

**How it showed.** Phones got 503 for good, while the outbox held 39 MB of saved records that could have gone.

**Cause.** Only the outbox and the folder of attachments made room. An upload failed before it reached either.

**Fix.** Any failure of the disk during a submission has the unit make room. That submission still gets 503, since its body cannot be read again, and the phone's next try is taken.

**Test.** `SubmissionsTest.aFormThatMeetsAFullDiskMakesRoomForItsRetry`.
