# `resolve --seen` cancels a delivery that came on another branch

Status: fixed

**Found by** an independent test of decisions, at 6aeda1ff.

**How it showed.** After the operator had read a sum, a restored unit added 1,000 on a shorter branch. `resolve --seen` went ahead, and the
sum was 65 for 1,065, with no doubt.

**Cause.** A unit's share passed for seen if some id had the position of its part, which is the highest on any branch.

**Fix.** `resolve --seen` reads the sum's history at the frontier that it corrects, and compares whole ids. A record that was seen vouches
for its unit's earlier ones only if the log has one branch.

**Cost.** It reads that whole history, as the operator did. Every record of a forked unit in the sum must be named, since no answer says
which branch an `add` record is on.

**Test.** `OwnRecordsTest.aRetryThatWasSeenVouchesForItsUnitAndNoRecordDoesForAnotherBranch`, seen to fail without the fix.
