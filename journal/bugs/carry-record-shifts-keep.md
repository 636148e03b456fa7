# The record that marks a carry makes `--keep` drop a carried record

Status: fixed

**Found by** the script of [carry-to-second-successor-doubles](carry-to-second-successor-doubles.md), which was right before a5732221.

**How it showed.** One delivery of 500 was carried to a successor. That unit was later revoked with `--keep 1`, to keep it. The sum was then empty.

**Cause.** A carried log [started with a record of kind `carry`](../stale-batches.md), so the copies began at position 1, and an operator
who counted what was carried was one short. The repository's own case had been moved to `--keep 2` with that change, which hid the fault.

**Fix.** The same facts ride on the first copy, as marks in its `supersedes` field: ids that name no record. `supersedes()` of a record or
a report leaves them out, so no rule, digest or printed answer meets them. An answer's bytes keep them, as those of 0.2 would.

| Other place, weighed on paper | Why not |
|---|---|
| A record after the copies | Hubs get the copies before it, and `--keep N` drops it. Either ends a doubt |
| The roster | The authority signs before anyone knows how many copies there are |
| The first copy's blob | It is the user's, or already says what an import or a correction saw |
| A new field of a record | Hubs and checkers of 0.2 could not read the record |
| `--keep` skips the record | A position from `query --unit` would then keep the first record that is not trusted |

A first copy that has no room for the marks is [a bug of its own](full-first-copy-shifts-keep.md).

**Cost.** A hub of 0.2 prints the marks, and takes an app's retry of the first copy for a reused id, which is a needless doubt.

**Test.** `ExportIngestTest.keepingAsManyRecordsAsWereCarriedKeepsThemAll` failed before, and the older case has `--keep 1` again.
`theFirstCopyShowsNoMarksAndCanStillBeRetried` and `CarriedLogTest` guard the new form. My first rewrite of `CarriedSumsTest` added a record to each carried sum,
and 3,247 of 3,600 reads were in doubt, over its bound of 3,240. It now marks the first record that it wrote anyway, and the bound is unchanged.
