# An edited copy of a sheet, imported at a second unit, doubles a sum with no doubt

Status: fixed

**Found by** the design of doubts.

**How it showed.** Admitted in the journal. The row's other half, a lost `imports/`, is
[fixed](import-doubles-sum.md).

**Cause.** Hubs compared imports by a hash of all their rows.

**Wrong guess.** We first gave this up, because an edited copy and a second depot's own sheet can be the same to the byte, and because
a key's doubts must not depend on other keys. The first is true, and is just what a doubt is for. The second ends if each row says what its
sheet was like.

**Fix.** Under `add`, each row's blob is a `SheetSample`: marks of the 16 rows with the lowest hashes. Two units' imports are in doubt
if half of their marks are the same. So the edited row is doubted too, and a key that only one has is not.

**Options,** tried in a model. Each number is the pairs of sheets that would be in doubt. The real ones are the relief distributions of
Nepal, split by partner, district and day. Pairs with no key in common, or with all the same rows, are left out.

| Pairs of sheets | One amount on a key | One whole row | Half of 8 marks | **Half of 16** |
|---|---|---|---|---|
| 1,000 copies with a tenth of the rows edited | 1,000 | 1,000 | 1,000 | 1,000 |
| 1,000 with three tenths edited | 1,000 | 1,000 | 926 | 964 |
| 14,063 real separate sheets | 936 | 0 | 0 | 0 |
| 13,908 of them, cut down to item and amount | 781 | 781 | 277 | 277 |
| 986 unrelated, with 2 rows of an item and one of ten round amounts | 184 | 184 | 184 | 184 |
| 1,000 such with 5 rows | 405 | 405 | 8 | 8 |
| 1,000 such with 30 rows | 950 | 950 | 3 | 0 |

The first two rules also miss each edited row.

**Found on the way.** The index looks only at sums that it has marked, so the merge alone changed no answer. A row of 0.2 has no sample, so
its repeat would have been a `reused_id`. The digest leaves samples out.

**Cost.** Up to 65 bytes for each row under `add`, in the log and in the index, which is rebuilt. The console shows them as an attachment.
Very short sheets with no cell but key and amount are [doubted by chance](short-sheets-doubted-by-chance.md), as one unit already refuses them. That includes those of a unit
before and after a `carry`. Sheets that share a mark were [compared in pairs](alike-sheets-compared-in-pairs.md).

**What is left.** [A copy in which most rows have changed](reworked-copy-at-another-unit.md).

**Test.** `ImportHistoryTest.anEditedCopyAtAnotherUnitIsInDoubt`, which failed before, and the two tests of sheets after it.
`DoubtRulesTest` has the rule, and `AlikeSheetsTest` compares the index with the merge.
