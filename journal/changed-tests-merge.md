# Tests that the new merge changed

| Old | New | Why |
|---|---|---|
| `AuditTest.anAuditSinceAFrontierReadsOnlyWhatIsNewAndLeavesTheAnswerOpen` | `anAuditSinceAFrontierReadsOnlyWhatIsNewIfThereIsNoAnswer`, with the same assertions on a file with no answer, and `anAuditSinceAFrontierStillRecomputesTheAnswer` | It asserted the bug |
| `AuditTest.anAuditOfAnotherBranchExcusesNothing` | The same, on a file with no answer | Only there is anything skipped |
| `RandomLogs.Cut.merge` also merged in batches of 7, beside another page | Dropped | The merge has no batches or shared pages any more. `AuditTest` covers several files in one reading |
| The four cases of doubt in `MergeTest` | The same expectations, under the new rules | A row now wraps its subject with a cause |
| `DoubtRulesTest`, `AlikeImportsTest` | Moved to `legacy`, with the same expectations | They test the rules that only audits use |
