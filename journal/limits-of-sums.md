# Wrong sums that no rule can find

A review listed the manual's limits on stock, each with something to try. These four stay. For each, two true stories leave the same
records, so any rule gives both one answer. A warning to the writer would change neither sum.

| Limit | One story | The other | Why not doubt both |
|---|---|---|---|
| One waybill under two keys counts twice | WB-7 brings 100 of water. It is typed under depot 3, and again under depot 4 | WB-7 brings 100 to each depot | Split loads and kits have equal amounts as a rule, so clean work would be in doubt. Keys that look alike are doubted already |
| [A counted delivery that is typed in late](bugs/counted-delivery-dated-later.md) is added again | The 100 were on the shelf | They came just after the count | A busy depot could never end its doubt |
| [An unlabelled total](bugs/short-sheet-adds-unlabelled-total.md) is added | `A 50, B 50, C 100, D 5`, where `C` is a word for a subtotal | Four deliveries | Among amounts of 50 and 100, one row in eight equals the two above it. `import` does refuse a sum that chance would seldom give |
| [A report that 0.2 brought back](bugs/undo-of-02-revived-a-report.md) stands | An undo wrote it again | An app sent it again, and meant it | No release writes more of them, so one scan finds them all. A hub that ran it could not tell which to withdraw, and that is left to a person |

[Rows with no name](rows-with-no-name.md#what-is-left) has the stories for ledgers.

## The manual's other limits on units, decisions and counts

| Limit | Why it stays |
|---|---|
| Queued records go with a restore | [Two guards were built, and the folder is a true backup](bugs/outbox-end-lost-unnoticed.md) |
| A go waits for another unit's unsaved record | A hub that alone has a log's end could show its delivery and hide its correction. No other hub can tell, and nor can a token that may not read every kind |
| A restored unit uses a ref again | [With a liar](bugs/liar-hides-used-ref.md), and [without](bugs/ref-takes-again-from-unread-kind.md) |
| A cancellation misses another unit's take from another key | [It may be another truck](bugs/cancel-leaves-take-of-same-ref.md) |
| A late report ages a key | [Two fixes were built, and each gave a wrong go](bugs/late-sheet-ages-set-key.md) |
| A unit of 0.3 is not told of a denial | [It shows nothing that a hub says](telling-of-denied-records.md) |
| A wrong clock in a count's first two seconds | [Two stories have the same bytes and arrival](bugs/count-swallows-record-of-wrong-clock.md) |
| A slow clock and no hub | The proof is of 10:00, the count is dated 10:05 and the delivery 10:10. With a right clock the delivery is new. With one that is ten minutes slow it came during the counting. The records are the same |
| Two counts with one unit, proof and amount | Two teams that end at 10:05 and 10:20 write the records of one that mistypes its `--time` and gives the count again |

## What the same review led to

- Fixed: [denied closures](bugs/go-passes-closure-of-away-unit.md), [refused units](bugs/go-passes-refused-unit.md), [wrong clocks during a count](bugs/count-swallows-record-of-wrong-clock.md),
  [a lowered cut-off](bugs/lowered-cut-off-splits-carried-sheet.md), [a revoked move](bugs/count-keeps-revoked-move.md) and [a quota of another branch](bugs/forked-unit-takes-other-branchs-quota.md).
- Not reproduced: `still_counted` hidden behind a `name_conflict` that a reader settles. In version 2, protected additions of one amount have no such conflict. A guard
  in `SharedNames` was taken out again, since `SharedNamesTest` passes without it. `Grounds.doubt` settles nothing.
- Found closed on reading: `MisleadingCopies` keeps a ninth copy's stale report out, `OutboxFiles.replaceLog` has the ids noted again, `KeptParts` reuses no row outside
  the grant, and a renaming writes an undo under the old name.
