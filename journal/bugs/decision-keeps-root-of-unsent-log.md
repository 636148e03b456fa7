# A queued decision keeps a hash of records that are then sealed

Status: fixed, but for a decision that an earlier release has itself sealed or carried

**Found by** a review of 0.5.0, by reading. A test of the stored bytes confirmed it.

**How it would show.** A decision stores its dispatcher's own reports that other hubs do not hold yet, each with its id. An id is a root of the log. If a casualty waits before them in a backlog, and is then encrypted late, that root still confirms a guess of it.

**Cause.** [Masking origins](../masking-origins.md) had judged that a decision never has an unsent record. It can, behind a backlog.

**Fix.** Those ids are masked when the decision is written. A check uses only their unit, position and equality, so checkers of 0.5.0 agree. For a decision that an earlier release queued, the late encryption or the `carry` masks them, and signs the copy again, over all its parts. An erasable one is opened and encrypted afresh. A mask is as long as an id, so no record changes its place.

**What is left, and why.** A sealed decision is encrypted to its readers, so a unit that is not one of them cannot change it. Only those readers can test a guess with it. A second seal would keep it from them, and the unit cannot see which decisions need one. A decision that an earlier release has carried is signed by a key that the unit no longer has.

**Cost.** `verify` shows such a record under a masked id.

**Test.** `LaterRecordsTest`, and `AwayUnitTest.aDecisionThat050QueuedKeepsNoRootOfThePlainLog` for a whole decision, one in parts and an erasable one.
