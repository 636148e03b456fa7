# `ingest` could stall just after a fork was resolved

**Found by** `AttachmentsTest.hubsThatAForkWouldStrandMustBeExportedFirst`, in one run of four.

**How it showed.** The first attachment waited two minutes, and failed with "The hub is busy with attachments".

**Cause.** By a reading of the code: `AttachmentLoop` takes an input, and only then sees that the branch has changed. It made a new node and dropped that input.

**Fix.** The input is queued again.

**Test.** Only that one, which meets the race by chance.

**Cost.** None. Work that the old node had already begun still times out, and must be asked for again.
