# A stale copy that is read in another zone reopens a road

Status: fixed

**Found by** [a trial of the one comparison](../trial-of-one-comparison.md), on three real hubs.

**How it showed.** One unit imported `R1,open,2027-01-09 08:00`, and then `R1,closed,2027-01-09 11:00`, under one `--sheet` and with `--zone Asia/Kathmandu`. Another imported the first file with `--hub` and `--zone UTC`. Nothing was listed, and `road:R1:=open` was a go. With the right zone, that file is listed. So it takes two slips.

**Cause.** The zone is no part of how a version "is read". It moves the old row to 08:00 UTC, after the closure's 05:15, and a later time passes any row.

`--date-format M/d/yyyy` for `d/M/yyyy` did the same, and so did a file with no `--sheet`.

**Fix.** The sheet record keeps the zone's offset and the order of day and month, if its cells need them. Where a file is read otherwise than the last version or a rival, its times prove no order, so each row whose time differs is listed. A file with no name is listed if the last import with its path, or with some of its rows, was read otherwise. Two names of one offset are the same reading, and so are two patterns of one order.

**What it cost.** A list of reports that really moves to another zone is asked about once. A version that 0.5.0 imported does not say how it was read, so the first import after it is not checked in this way.

**Test.** `VersionCheckTest.aStaleCopyThatIsReadInAnotherZone`, `orWithItsDayForItsMonth` and `butNotOtherOptionsThatReadTimesAlike`, and the habit `MISREAD` of `RoadsModelTest`.
