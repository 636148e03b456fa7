# A request for an attachment waited two minutes as a fork ended

**Found by** `AttachmentsTest.hubsThatAForkWouldStrandMustBeExportedFirst`, twice, on a loaded machine.

**How it showed.** An `ingest` straight after `resolve-fork` was told after 120 s that the hub was busy.

**Cause.** When the roster changes branch, a new `AttachmentNode` takes the old one's place. The questions that the old one held were never answered. That is from reading the code, and fits the wait.

**Fix.** They are put to the new node. Queueing again only the request that arrived at that moment was tried too, and misses those that the old node had begun.

**Test.** `AttachmentLoopTest`.

**Cost.** None.
