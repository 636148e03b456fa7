# A queued decision keeps a hash of records that are then sealed

Status: fixed for decisions that this release makes

**Found by** a review of 0.5.0, by reading. A test of the stored bytes confirmed it, and it was not played on real processes.

**How it would show.** A decision stores its dispatcher's own reports that other hubs do not hold yet, each with its id. An id is a root of the log. If a casualty waits before them in a backlog, and is then encrypted late, that root still confirms a guess of it.

**Cause.** [Masking origins](../masking-origins.md) had judged that a decision never has an unsent record. It can, behind a backlog.

**Fix.** Those ids are masked when the decision is written. A check uses only their unit, position and equality, so checkers of 0.5.0 agree. Masking them at the late encryption would have meant signing the decision again, over all its parts.

**Cost.** `verify` shows such a record under a masked id. A decision that 0.5.0 queued keeps its true ones.

**Test.** `LaterRecordsTest`. `AwayUnitTest.aDecisionThat050QueuedKeepsNoRootOfThePlainLog` is expected to fail.
