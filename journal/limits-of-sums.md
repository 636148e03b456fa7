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

## What the same review led to

- Fixed: [denied closures](bugs/go-passes-closure-of-away-unit.md), [refused units](bugs/go-passes-refused-unit.md), [wrong clocks during a count](bugs/count-swallows-record-of-wrong-clock.md),
  [a lowered cut-off](bugs/lowered-cut-off-splits-carried-sheet.md), [a revoked move](bugs/count-keeps-revoked-move.md) and [a quota of another branch](bugs/forked-unit-takes-other-branchs-quota.md).
- Not reproduced: `still_counted` hidden behind a `name_conflict` that a reader settles. In version 2, protected additions of one amount have no such conflict. A guard
  in `SharedNames` was taken out again, since `SharedNamesTest` passes without it. `Grounds.doubt` settles nothing.
- Found closed on reading: `MisleadingCopies` keeps a ninth copy's stale report out, `OutboxFiles.replaceLog` has the ids noted again, `KeptParts` reuses no row outside
  the grant, and a renaming writes an undo under the old name.
