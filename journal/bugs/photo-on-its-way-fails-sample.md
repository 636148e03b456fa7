# A photo that is still on its way failed a sound cluster's sample

Status: fixed, unless more than `f` hubs have lost a disk

**Found by** [a trial](../trial-of-key-files-tokens-and-samples.md), with a script of this name. It is the cost of [drawing from the records](new-hub-samples-no-lost-photo.md).

**How it shows.** All hubs are up and none was ever lost. Records have come ahead of their photos, as on a thin link. `sample` says `AT RISK` and exits with 3, where 0.5.0 exits with 0. One such photo among those drawn is enough, so a script that watches the exit code cannot tell a slow unit from a loss.

**Cause.** `AttachmentSampler` took every file with no share for `at_risk`.

**Fix.** Any `R` hubs include an honest one that signed for a saved file. So if `R` hubs that never lost a disk say that they have no share, the file was never saved. It is then listed as `unsaved`, and leaves the verdict alone. It stays `at_risk` if a hub in reach is silent, shares are being handed over, or more than `f` hubs have lost a disk.

**Rejected.** To leave such a file out of the list would hide it altogether.

**Two cases came later.** After a forced change every late photo was `at_risk`. And shares that were deleted by hand at every hub gave no notice of loss, so their file was `unsaved`, with exit code 0. A hub now keeps the time at which it last found shares gone. A file is `unsaved` only if its record is dated after that and after the last forced change, and not in the future.

**What that costs.** It goes by the unit's clock, as an export does when it gives a file up. If that clock was fast, a photo lost within its error of the loss is called `unsaved`. A hub that was added after shares were deleted by hand knows nothing of that.

**Test.** `AttachmentsTest.aPhotoThatIsLateFailsNoSample` and `aPhotoWhoseSharesWereDeletedAtEveryHubFailsASample`, and `HalfLostPhotoTest.aLaterPhotoThatIsOnItsWayIsNotTakenForLost`.
