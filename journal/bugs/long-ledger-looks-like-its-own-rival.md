# A ledger with over 257 versions was taken for its own rival

Status: fixed

**Found by** [a trial of the importer's dates and of overrides](../trial-of-dates-and-overrides.md), on three real hubs.

**How it showed.** The only writer of a sum had imported its ledger 260 times. It imported a load of 500 and an issue of 15, which its cut-off hub had yet to take. An override for 260 was a no-go. With no hub, or with 20 versions, it went ahead.

**Cause.** Any version in the sheet's history that the new one did not follow passed for a rival, and a version lists only the last 256.

**Fix.** The override asks the hub for the sheet's candidates, which are the merge's own word on what may count.

**Test.** `OverrideTest.aLedgerWithMoreVersionsThanItListsIsNotItsOwnRival`.
