# A report that an undo of 0.2 brought back outlives its original

Status: a limit, with a scan

Kind: Wrong. **Found by** running the limits of [undo-revives-report-that-another-unit-withdrew](undo-revives-report-that-another-unit-withdrew.md) on real processes.

**How it shows.** Under 0.2, u0 reports R1 open, u1 supersedes that, and u0 imports a sheet and undoes it. After the upgrade R1 is open. A read of the key has the doubt
`hidden_report`, so `decide` gives no go, but a read of the kind has none.

There is no doubt at all if the unit withdrew the original itself, if the restatement was carried, or if an earlier, different report has the very same time.

**Cause.** 0.2 said the report again with no request id, so the record names nothing. It has the bytes of an app's report that is sent again with its time.

**What was tried.** The doubt looked only at the first record of that time. So it missed a report that had been said again, superseded there, and said once more. That case had no doubt on real
processes, and now has one. It costs a read of the key's history when a unit's last report repeats an earlier one, time included.

The rest was weighed on paper:

| Option | Why not |
|---|---|
| Take the record for a restatement | It changes answers at frontiers of 0.2, whose proofs must verify, and drops a report that an app meant to send again |
| Doubt it after the unit's own withdrawal too | The same records come from undoing a bad sheet and typing in its good rows, which must give a go |
| Find it in a read of a kind, or across logs | A hub would read the history of every key for each such read |

**In 0.4** the doubt is gone too, since it read a key's whole history. No release since 0.3 can write such a record, so one look ends the matter:
[Limits](../../CHANGELOG.md#reports-that-02-brought-back) has a scan of a kind's history, which also finds the cases that had no doubt.
