# A photo that is still on its way failed a sound cluster's sample

Status: fixed, unless the cluster has been beyond its fault budget

**Found by** [a trial](../trial-of-key-files-tokens-and-samples.md), with a script of this name. It is the cost of [drawing from the records](new-hub-samples-no-lost-photo.md).

**How it shows.** All hubs are up and none was ever lost. Records have come ahead of their photos, as on a thin link. `sample` says `AT RISK` and exits with 3, where 0.5.0 exits with 0. One such photo among those drawn is enough, so a script that watches the exit code cannot tell a slow unit from a loss.

**Cause.** `AttachmentSampler` took every file with no share for `at_risk`.

**Fix.** Any `R` hubs include an honest one that signed for a saved file. So if `R` hubs that never lost a disk say that they have no share, the file was never saved. It is then listed as `unsaved`, and leaves the verdict alone. It stays `at_risk` if a hub in reach is silent, shares are being handed over, more than `f` hubs have lost a disk, or a change was ever forced.

**Rejected.** To leave such a file out of the list would hide it altogether.

**What is left.** After a forced change a late photo is still `at_risk`, since no hub can tell it from a lost one. Shares that are deleted by hand at every hub, with the records left, give no notice of loss. Their file is listed as `unsaved`, and the exit code is 0, as in 0.5.0.

**Test.** `AttachmentsTest.aPhotoThatIsLateFailsNoSample`. `HalfLostPhotoTest` still sees a lost photo fail.
