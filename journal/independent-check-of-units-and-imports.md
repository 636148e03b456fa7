# Independent check of the fixes to units and imports

A model that had not written the fixes read them and tested 7272d48 for half an hour, with Muster's own programs as separate
processes on one machine. It found 20 bugs. Each showed at least twice, passed its control, and still showed at b671e3d.

## Finds

| Cause | Bugs |
|---|---|
| Sheets with the same rows | [replacing-sheet-ignored-after-append](bugs/replacing-sheet-ignored-after-append.md), [undo-takes-back-later-sheet](bugs/undo-takes-back-later-sheet.md), [undo-takes-back-twin-too](bugs/undo-takes-back-twin-too.md) |
| A file's time | [future-dated-sheet-counts-again](bugs/future-dated-sheet-counts-again.md), [copied-sheets-lose-second-closure](bugs/copied-sheets-lose-second-closure.md) |
| A plain import goes on past a hole | [correction-doubles-after-restore](bugs/correction-doubles-after-restore.md), [old-sheet-returns-after-restore](bugs/old-sheet-returns-after-restore.md), [undone-import-counts-nothing-after-restore](bugs/undone-import-counts-nothing-after-restore.md) |
| Repeated rows pass for first uses | [second-correction-after-restore-counts-both](bugs/second-correction-after-restore-counts-both.md), [rerun-import-hides-next-sheet](bugs/rerun-import-hides-next-sheet.md), [undo-revives-repeat-of-trimmed-row](bugs/undo-revives-repeat-of-trimmed-row.md), [undo-on-forked-unit-does-nothing](bugs/undo-on-forked-unit-does-nothing.md), [carry-doubles-rerun-import](bugs/carry-doubles-rerun-import.md) |
| A part of the log passes for all of it | [dry-run-forgets-correction](bugs/dry-run-forgets-correction.md), [undo-misses-rows-trimmed-meanwhile](bugs/undo-misses-rows-trimmed-meanwhile.md), [undo-believes-hub-of-other-cluster](bugs/undo-believes-hub-of-other-cluster.md) |
| Imports of earlier releases | [undo-takes-back-old-import-of-other-columns](bugs/undo-takes-back-old-import-of-other-columns.md) |
| Reading a file | [totals-by-item-count-twice](bugs/totals-by-item-count-twice.md), [true-totals-refused](bugs/true-totals-refused.md), [two-line-cell-refused](bugs/two-line-cell-refused.md) |

## What held

Nothing was found in the outbox or in `flush`.

| Run | Result |
|---|---|
| Five hubs under load for 150 s and 240 s, with 40 kills and 32 pauses of hubs, and 31 stops of a running unit, by SIGKILL or SIGTERM | All 16,405 records that the unit confirmed counted once, and no batch counted in part |
| In those runs, 33 series of imports, corrections and undos of 400 rows, with 44 commands killed and run again | Every final state matched the checker's, with no doubt |
| In those runs, 33 restores or lost outboxes, each followed by `flush` | No fork, and all 66 records counted once |
| 45 flipped bits in the first and last bytes of the files of an outbox with 36 unsaved records | `status` stopped 27 times, and showed every record 18 times |
| Eight copies of a running unit under load, by `cp` or `tar` | Each moved up to the end of the log |
| 16 appends on a disk of 12 MiB, with the hubs down for six | The ten that were taken counted, and the six that failed did not |
| `flush` four at once, beside appends, and 16 overlapping through a running unit | All exited with 0, within 11 s |
| Outboxes of 0.1 and 0.2, with a restore's jump and unsaved records in several files | All 51 records of each counted |
| Imports and corrections by 0.1 and 0.2, and undos by 0.2, repeated and taken back after the upgrade | Right, but for the one find above |
| 250 dry runs of four real sample files and their variants, as people and spreadsheets save them | The same output as 0.2, ids and refusals included |

No link was cut, and no power cut or forced change was tried. `carry` was read, and run only for its one find.

## Leads

- `flush` at a hub of 0.2 exits with 3 on "malformed frame: unknown message type 40". The wire version had not been raised at 7272d48.
- A stray quote still swallows rows in silence if one of them has another number of commas. Seen once.
- Newly refused, each seen once: a row whose key is its column's heading, and a trailing comma on only some rows.
- A real row that says "total" in another cell is left out by `--totals skip` if it happens to equal the rows above. Seen once.
- An append that fails on a full disk seems not to send the backlog that would free it. Seen once.
- With under 64 MiB free, the outbox keeps next to nothing, so a unit with no link could not correct even a recent import. Read only.
- A killed import's rows may still be on their way into a running unit when the next import drops its entry. Read only.
- With `--hub`, `RestoredReports` may take another branch's report for the unit's last. Read only.
- A successor finds carried opposites in its log, and may take its own later import of that file for withdrawn. Read only.
- `HandleLock` passes the path as UTF-8, whatever the locale. Read only.
