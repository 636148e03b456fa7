# A draft passes as a correction after an import that changed nothing

Status: open

**Found by** [a trial of the importer's dates and of overrides](../trial-of-dates-and-overrides.md), on three real hubs.

**How it shows.** A ledger with WB-11 at 100 is imported at 08:00. At 09:00 a draft has 1,000. At 10:00 that is mended to 100 and imported, which changes nothing. Then the draft is imported, with its own date. Nothing is listed, and a take of 1,000 is a go. A workbook does the same. Without the import of 08:00, the draft is listed.

**Cause.** A file's date is compared with the one in the last sheet record. An import that changes nothing writes no record, so the date of 10:00 is forgotten.

**Not yet tried.** Keep that date in the unit's notes on its imports. Another unit would still not know it, unless a record were written, and the same version again is promised to write none.

**Test.** `VersionCheckTest.orOfADraftThatIsOlderThanAFileWhichChangedNothing`, which is expected to fail.
