# `carry` counts a retry twice if a restore skipped its first use

Status: fixed

Found by reading the code while carry-after-unit-restore was fixed.

**How it showed.** A unit writes a record with an id, is restored from before that, and retries the record. If
the cut-off falls between the two, the carried retry counted beside the first: 500 became 1,000. `carry` only warned, and
not even that once the hole had been trimmed.

**Cause.** No folder knows the first use. Only the hubs have it.

**Fix.** If a record to be carried has an id whose first use may lie in such a hole, `carry` reads the records that stand at
`--hub`, as `import` does, and writes nothing without it. The unit [remembers a hole](../other-copies.md) after it is trimmed.

**Other ways.** The successor could ask over its own link, with no token. That is a new message, and would let a unit's key
read another log. Leaving out every record that might be a retry would lose deliveries.

**Test.** `ExportIngestTest.aRetryOfARecordThatARestoreSkippedIsNotCarried`. In `OutboxModelTest`, half of the seeds now retry
skipped records too. Without the fix the first failed, and so did 5 of the 41 seeds.

**Cost.** Such a carry needs a token that may read every kind.
