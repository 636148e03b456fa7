# A stale copy that is read in another zone reopens a road

Status: open

**Found by** [a trial of the one comparison](../trial-of-one-comparison.md), on three real hubs.

**How it showed.** One unit imported `R1,open,2027-01-09 08:00`, and then `R1,closed,2027-01-09 11:00`, under one `--sheet` and with `--zone Asia/Kathmandu`. Another imported the first file with `--hub` and `--zone UTC`. Nothing was listed, and `road:R1:=open` was a go. With the right zone, that file is listed. So it takes two slips.

**Cause.** The zone is no part of how a version "is read". It moves the old row to 08:00 UTC, after the closure's 05:15, and a later time passes any row.

**Not yet tried.** Keep the zone in the sheet record. If it differs, a time that names no zone proves no order within 27 hours, as in `OlderRows`.

**Test.** `VersionCheckTest.aStaleCopyThatIsReadInAnotherZone`, which is expected to fail.
