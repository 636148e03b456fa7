# After a gap that nobody can fill, a unit never saves again under its key

Status: open

Found by the repo's own journal.

**How it showed.** New records stay `accepted`.

**Cause.** A log has no holes: a receipt covers every earlier record, and a proof covers a whole prefix.

**Where it stands.** Saving past a gap needs signed gaps in logs, receipts and proofs, which is a new feature
and was not attempted. No queued record is lost: `carry` moves them to a new key. That way out now works for
restored units too, and `flush` says when it is needed.

**Test.** `GapTest`, and the carries of `ExportIngestTest`, show the present behaviour.
