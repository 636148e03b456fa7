# A damaged export restored no photo

**Found by.** A tester, with the script `saved/damaged-export-restores-no-photo`.

**How it showed.** `ingest` stored the good records and none of their photos, and said "That did no harm".

**Cause.** It threw before the attachments, and found their names by a second reading that could not pass damage.

**Fix.** It notes the names while it feeds the records. Damage can hide a whole run, so it then also reads the hub's own records, and gives
each file in the folder that one of them names.

**Test.** `ExportFaultsTest.damageKeepsOutNoPhotoWhoseRecordTheHubHas`.

**Cost.** Ingesting a damaged file that has attachments reads all the hub's records once.
