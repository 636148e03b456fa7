# A photo that is still on its way fails a sound cluster's sample

Status: open

**Found by** [a trial](../trial-of-key-files-tokens-and-samples.md), with a script of this name. It is the cost of [drawing from the records](new-hub-samples-no-lost-photo.md).

**How it shows.** All hubs are up and none was ever lost. Records have come ahead of their photos, as on a thin link. `sample` says `AT RISK` and exits with 3, where 0.5.0 exits with 0. One such photo among those drawn is enough, so a script that watches the exit code cannot tell a slow unit from a loss.

**Cause.** `AttachmentSampler` takes every file with no share for `at_risk`.

**What a fix would take.** Within the fault budget a saved file always has shares. So if all but `f` hubs say that they have none, the file was never saved, and could be listed with no effect on the verdict. A search now says only that the hubs in reach have answered, and not how many. Passing over such files would also hide shares that were deleted at every hub, of which no hub gives notice. Not built.

**Test.** `AttachmentsTest.aPhotoThatIsLateFailsNoSample` is expected to fail.
