# A hub never counted a denied `supersedes` whose target came late

**Found by** a tester who read the code. It then showed on real processes.

**How it showed.** One hub got a limited unit's record before the record that it listed. Two hubs reported the denial in `status`, and that one never did. Answers were right.

**Cause.** `DenialTally` judged each record once, and took an unknown id as allowed. Its twin test had an exception for just this.

**Fix.** The tally remembers the ids that it lacks. If one comes and may not be superseded, it reads the log again.

Holding back the writer's answer until the target comes was rejected on paper. A mistyped id would leave that unit waiting for ever.

**Test.** `DenialTallyTwinTest`, without the exception.

**Cost.** It remembers the last 4,096 such ids of a branch, and reads that branch again at each start. Until a hub has the target, it cannot tell the writer.
