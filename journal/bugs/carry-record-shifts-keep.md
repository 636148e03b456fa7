# The record that marks a carry makes `--keep` drop a carried record

Status: open

**Found by** the script of [carry-to-second-successor-doubles](carry-to-second-successor-doubles.md), which was right before a5732221.

**How it shows.** One delivery of 500 is carried to a successor. That unit is later revoked with `--keep 1`, to keep it. The sum is then empty.

**Cause.** A carried log now [starts with a record of kind `carry`](../stale-batches.md), so the copies begin at position 1. The repository's own case was moved to `--keep 2` with that change.
The hubs do what the cut-off says, but an operator who counts what was carried is one short. The second carry is still refused.

**Left to try.** No fix has been tried. The mark could be kept outside the log's positions, or in the first copy.

**Test.** `ExportIngestTest.keepingAsManyRecordsAsWereCarriedKeepsThemAll`, expected to fail.
