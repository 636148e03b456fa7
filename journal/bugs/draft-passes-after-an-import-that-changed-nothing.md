# A draft passes as a correction after an import that changed nothing

Status: fixed at the unit that imported the later file. Open at any other

**Found by** [a trial of the importer's dates and of overrides](../trial-of-dates-and-overrides.md), on three real hubs.

**How it showed.** A ledger with WB-11 at 100 is imported at 08:00. At 09:00 a draft has 1,000. At 10:00 that is mended to 100 and imported, which changes nothing. Then the draft is imported, with its own date. Nothing is listed, and a take of 1,000 is a go. A workbook does the same. Without the import of 08:00, the draft is listed.

**Cause.** A file's date is compared with the one in the last sheet record. An import that changes nothing writes no record, so the date of 10:00 is forgotten.

**Fix.** The unit's notes on its imports keep the dates of the latest file that changed nothing, and a changed row is compared with those.

**Cost.** A correction that was saved before a fresh copy of the last version was imported is asked about.

**Still open.** Another unit cannot know of that import, since the same version again is promised to write no record. For that unit, the hubs' records and the file are the same as when a correction is saved at 09:00 and imported late. The same holds once the notes are lost.

**Test.** `VersionCheckTest.orOfADraftThatIsOlderThanAFileWhichChangedNothing`. `evenAtAnotherUnit` is expected to fail.
