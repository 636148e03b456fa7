# In a second fork of the roster, the branch that the first abandoned can govern

Status: fixed

**Found by** the independent test of the operator's tools at f41f734, as a lead.

**How it showed.** In the simulator, a hub that restarted during the second fork gave a provisional sum of 0 for 7, since the abandoned branch lacked that unit. By the checker's rule
that branch governed in 6 of 19 made-up cases, and would bring back any thief who was revoked since. Neither was run on real processes.

**Cause.** With no branch chosen, a hub kept to the longest, and a frontier went by the lowest root. Hubs keep abandoned branches for ever.

**Fix.** Both put a branch last if another abandons it.

**Format.** An answer is a function of its frontier, so old ones must not change. As [with cut-offs](../lost-cut-offs.md#old-answers-must-not-change), the record's value names the rule: a record that resolves a fork
now has `3`, since `2` on any record names the rule for cut-offs. If 0.1 or 0.2 resolved the first fork, the lowest root still governs the provisional answers of a second. Both checkers have the rule.

**Test.** `RosterTest.aSecondForkIsNotGovernedByTheBranchThatTheFirstAbandoned` and `HandOverTest.aHubThatRestartsInASecondForkDoesNotGoBackToTheAbandonedBranch`, which both failed without the fix.
