# Shares that were deleted while a hub was stopped went unnoticed

**Found by** a reading, after [the same at a running hub](running-hub-counts-deleted-shares.md).

**How it showed.** If the note on hand-overs stayed, the hub passed for one that had lost nothing. Its yes could then make up for a silent hub that had the only other share.

**Cause.** Nothing on the disk said what the hub had held.

**Fix.** `shares/count` says how many shares it has at least. A start that finds fewer counts as emptied until its peers clear it.
The file is raised with no sync, and is durably removed before the hub deletes a share, so a kill or a power cut raises no false alarm.

A digest of the names was rejected on paper, since it must be exact and so needs a sync for each share. So were the folders' times, which any copy changes.

**Test.** In `ShareFilesTest`, `aShareThatIsDeletedWhileTheHubIsStoppedIsMissedOnceAllCanBeListed` and the test after it.

**Cost.** Each start lists all shares once. A hub that is killed within a tenth of a second of its last change may have too low a count, and then misses a loss.
