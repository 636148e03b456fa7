# A request for an attachment waited two minutes as a fork ended

**Found by** `AttachmentsTest.hubsThatAForkWouldStrandMustBeExportedFirst`, twice, on a loaded machine.

**How it showed.** An `ingest` straight after `resolve-fork` was told after 120 s that the hub was busy.

**Cause.** When the roster changes branch, a new `AttachmentNode` takes the old one's place. The questions that the old one held were never answered. That is from reading the code, and fits the wait.

**Fix.** A node that ends gives up all that it owes. This hub's questions are then put to the new node, and peers' requests are declined, so that they ask again at once.
The new node is made before the loop acts on the message that woke it.

Earlier fixes each left a part. Without that message, an ingest failed after 76 s with "too few hubs take their shares". Queueing it again could run a question twice.
An offer that a peer's old node had already begun still cost its sender a minute, which failed the test in CI. The test then waited for the resolved roster at every hub, and no longer does.

**Test.** `AttachmentLoopTest` and `ShareDiskFaultsTest.anOfferThatANodeHasBegunIsMadeAgainToTheNext`.

**Cost.** None.
