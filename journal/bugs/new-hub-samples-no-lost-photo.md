# A new hub's sample passes over lost photos

Status: open

**Found by** a trial of the operator's tools, with the script `new-hub-samples-no-lost-photo`.

**How it shows.** Five of six hubs were lost and replaced by force, which left one share of a photo that needs two. `sample` at a new hub said `available` and exited with 0. It had tested no attachment, and did not mention that. The survivor gave the right verdict.

**Cause.** `AttachmentSampler.sample` chooses among the files in the hub's own share folder (`AttachmentNode.someAttachments`), and never looks at what the records name. A new or emptied hub cannot be given a share of a lost file, so exactly those files escape its sample.

**Test.** `HalfLostPhotoTest.aNewHubsSampleNamesIt` is expected to fail.
