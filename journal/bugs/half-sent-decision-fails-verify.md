# A decision whose parts had not all come was called forged

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** A link failed while a large decision was being sent, and `verify` called the whole file
invalid.

**Cause.** A missing part was the same exception as a bad signature.

**Fix.** It is a third verdict: the decision is `NOT CHECKED`, nothing of what it says is shown, and `verify`
exits with 3. Writing the parts first would not have helped the records that exist, or a cut-off that falls
among them.

**Test.** `DecisionAuditTest.aDecisionWhosePartsHaveNotComeIsNotCheckedAndNotInvalid`. The test fails
without the fix. The script exits with 0.

**Cost.** None.
