# A sheet of counts from a slow desk adds a delivery twice

**Found by** a tester's script, `slow-desk-sheet-of-counts-adds-delivery-twice`.

**How it showed.** 50 arrived during a stocktake, and were counted. The desk's clock was slow, so they looked later than the count. The sum was 200 for 150, in no doubt, even with `--hub`.

**Cause.** The [same fix](slow-desk-counts-delivery-twice.md) had been made in `count` alone.

**Fix.** With a hub, the importer takes the time of a fresh proof. If that is ahead of its clock, it moves the file's time on by the difference.
To date the counts by the proof itself, as `count` does, would have doubted every delivery between the saving and the import.

**Test.** `CountSheetsTest.aHubDatesTheCountsOfADeskWhoseClockIsSlow`. **Cost.** One more fresh proof for each sheet of counts with `--hub`.
