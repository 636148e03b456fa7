# A restored unit's take under a cancelled ref was not counted

Status: fixed

**Found by** the script `restored-units-take-under-cancelled-ref-is-not-counted`.

**How it showed.** A truck was cancelled, and its unit was restored and flushed. With no link, an override under the same ref said that it took 80. The sum never fell, and was in no doubt.

**Cause.** The unit had skipped its own records, and did not know that the ref was used. The second take had the first one's request id, so it was a repeat of a void record.

**Fix.** A gap in the outbox now stops an override until a mirror or a decision has those records. A restored unit learns the ids that it has used when it is flushed, and before each decision with a hub in reach. For a take that passes all the same, queries of version 4 list the repeat as `reused_id`.

**Cost.** After a restore, a flush, decision, count or import may wait up to 5 s for the skipped records.

**Test.** `OverrideModelTest`, and `OwnRecordsTest.norWithNoLinkOnceTheRestoredUnitIsFlushed`.
