# A request for an attachment waited two minutes as a fork ended

**Found by** `AttachmentsTest.hubsThatAForkWouldStrandMustBeExportedFirst`, twice, on a loaded machine.

**How it showed.** An `ingest` straight after `resolve-fork` was told after 120 s that the hub was busy.

**Cause.** When the roster changes branch, a new `AttachmentNode` takes the old one's place. The questions that the old one held were never answered. That is from reading the code, and fits the wait.

**Fix.** They are put to the new node. The message that wakes the loop at that moment is queued again too. We took that part out as needless, and a run without it then showed why it is not:
an ingest failed after 76 s with "too few hubs take their shares", as it would if a peer had dropped its request.

A peer's request that the old node had already begun is still dropped, and costs its sender a timeout. So the test now waits until all three hubs have the resolved roster.

**Test.** `AttachmentLoopTest`.

**Cost.** None.
