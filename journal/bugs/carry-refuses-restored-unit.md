# `carry` calls a restored outbox damaged

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** The records after the hole could never be saved.

**Cause.** `carry` took the outbox to be whole from its first record, but a restore leaves a hole in it.

**Fix.** `carry` walks every kept record, and names each gap. Only a gap among unsaved records is damage.

**Test.** `ExportIngestTest.aHolePastTheCutOffIsNamedAndWhatFollowsItIsCarried`, and `OutboxModelTest`. The first fails
without the fix. The script exits with 0.

**Cost.** None.
