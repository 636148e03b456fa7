# A half-sent photo outlived its erasure

Status: fixed

Found by the script `privacy/erased-photo-stays-in-drafts`, of the independent check of bce50d03.

**How it showed.** A hub that was listed as done kept the ciphertext of a cut upload in `drafts/` for a day.

**Cause.** The eraser looked only at shares. A draft's name has only a hash of what an order knows a record by.

**Fix.** `Drafts` knows whose bytes each draft has, and takes no more of an erased file. An upload's draft has a label beside it, so that it can still resume after a restart. An order deletes every draft that is erased or of unknown origin, since no draft is the only copy of anything saved.

**Test.** `ShareDiskFaultsTest.anErasureTakesHalfSentFilesAndLeavesOthersToResumeAcrossARestart`.

**Cost.** One small file for each upload under way. In a cluster with any order, a share that was half fetched at a restart is fetched from its start.
