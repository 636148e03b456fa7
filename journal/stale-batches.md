# One rule for stale batches

A correction and an undo are differences. Each is right only while the records that it met count as they did. The rules had one
case for each way in which that can end, and a test of them found four more ways. Now `CorrectionBasis` looks for what a correction
saw among the records that count, and compares count, sum and time. It does not ask why they differ.

## Copies

A carry moves records to another log, where they looked like new ones. The options were weighed on paper.

| Option | Verdict |
|---|---|
| Rewrite what a carried correction saw | What we had. It does nothing for another unit's correction, or for one made before the carry |
| Know a copy by its time, which is before the revocation | A wrong clock would hide a double count |
| Have each copy supersede its original | Changes its digest, so the new unit would refuse an app's retry |
| A mark in each sum | A record for each key of a large import |
| Doubt every correction in a sum that gets copies | Every sum that was ever resolved would be a no-go after a carry |
| One record at the start of the log: so many copies follow, of that unit | Built first. It [moved every copy along by one](bugs/carry-record-shifts-keep.md) |
| The same facts as marks on the first copy | Chosen. A hub reads them only for units that took over a name |

A copy then passes for its original, so a whole carry raises no doubt. It also shows that a record is older than a correction that
was made while its unit was revoked.

## The model

`CarriedStockModelTest` plays deliveries, takes, imports of two rows, undos, replacements and resolves at three names. It revokes,
moves cut-offs, loses saved records and carries, with the real merge, `Settlement` and `CarriedLog`. A sum in no doubt must be the
true stock, and one resolve must end every doubt. A whole carry, or a revocation that keeps all, must change neither sum nor doubt.
`CarriedSumsTest` holds the index to the merge on such logs. Forks are left to `StockModelTest`.

The rule as first written passed the four reported cases, and failed the model:

| Seed | What it missed |
|---|---|
| 56, 86, 2,240 | [Parts of imports and undos](bugs/correction-saw-part-of-an-import.md) |
| 64 | A cut-off that is lowered after a carry drops an undo, and keeps the replacement's copies |
| 293 | The new unit imports the sheet that a carried import had replaced |
| 3,549 | The same after the undo between them was excluded, and that doubt resolved. No counted record links the two files then, so [the excluded ones are asked](bugs/sheet-doubles-after-its-undo-is-excluded.md) |
| 10,427 | Lost records come back only up to a cut-off |

## What it costs

A second carry after a cut-off inside the first one's copies, or a cut-off that is lowered after a carry, can doubt a right sum. One resolve
ends that. A read of a resolved sum goes through all its postings if a revoked, forked or carried unit has a part in it, as it did for the
first two. A carry of 0.2 left no mark, so its copies pass for new records.

A wrong guess: two starts with one name and origin were at first always one import. That hid the doubt on an import that was
appended twice and carried between the two. The copy must now end with a later row.
