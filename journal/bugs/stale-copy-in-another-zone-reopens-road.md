# A stale copy that is read in another zone reopens a road

Status: fixed, but for two narrow cases at the first import after one by 0.5.0

**Found by** [a trial of the one comparison](../trial-of-one-comparison.md), on three real hubs.

**How it showed.** One unit imported `R1,open,2027-01-09 08:00`, and then `R1,closed,2027-01-09 11:00`, under one `--sheet` and with `--zone Asia/Kathmandu`. Another imported the first file with `--hub` and `--zone UTC`. Nothing was listed, and `road:R1:=open` was a go. With the right zone, that file is listed. So it takes two slips.

**Cause.** The zone is no part of how a version "is read". It moves the old row to 08:00 UTC, after the closure's 05:15, and a later time passes any row.

`--date-format M/d/yyyy` for `d/M/yyyy` did the same, and so did a file with no `--sheet`.

**Fix.** The sheet record keeps the zone and the order of day and month, if its cells need them. Where a file is read otherwise than the last version or a rival, its times prove no order, so each row whose time differs is listed. A file with no name is listed if the last import with its path, or with some of its rows, was read otherwise. Two zones are the same reading if they agree over all of the file's times, and so are two patterns of one order.

The first fix kept only the offset at the last time, so London passed for UTC in a list that ended in winter. It also missed a pattern that starts with the hour, or has no separators. [A second trial](../trial-of-dates-and-overrides.md) reopened a road in both ways.

**What it cost.** A list of reports that really moves to another zone is asked about once.

**After 0.5.0.** A version that 0.5.0 imported does not say how it was read. To distrust its times would ask once about every list of reports that has a changed row. So the rows are the evidence: another zone moves every time, and the file is trusted only if some row keeps one. A list in which every row has a new time is asked about once. A file with no `--sheet` is listed if it has the very cells of an earlier import, and other times.

**Still open.** At that one import, nothing shows a zone that differs for only some of the rows, or a misread copy with no name that was also edited.

**Test.** `VersionCheckTest.aStaleCopyThatIsReadInAnotherZone`, `orInOneThatDiffersOnlyInSummer`, `orWithItsDayForItsMonth` and `butNotOtherOptionsThatReadTimesAlike`, and the habit `MISREAD` of `RoadsModelTest`. `evenIfTheLastVersionDoesNotSayHowItWasRead` and `orIfTheListHasNoName` are for 0.5.0. `orIfTheWrongZoneThenMovesOnlySomeRows` and `orIfTheCopyWithNoNameWasAlsoEdited` show the open cases, and are expected to fail.
