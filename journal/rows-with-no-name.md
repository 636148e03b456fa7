# Rows with no name and no time

This is the design of 0.4.1. Its names and places remain, but [a list of changes](accepting-changes.md) has replaced its comparisons.

## The problem

A count takes rows in by name. A row with no waybill was named by its amount and its number among equal rows, so a new 100 took the name of a counted
100 that had been mended. The sum was short, with no doubt. The shelf model had shown this in 16 of 10,000 stories, and we had taken those typos out of the model.

The kind was wider than [the bug](bugs/mended-row-beside-new-row.md). Each of these was wrong after a count of the first file (`w` and `r` are keys):

| Versions | What it shows |
|---|---|
| `100, 70`, then `50, 70`, then `50, 70, 100` | The README's way around did not work: the last edit only appends, and the lost name came back |
| `w 100, r 5`, then `w 50, r 5, w 100` | The order of one key's rows, which the bug proposed to keep, is not enough |
| `100 Mon, 100 Tue`, then `50 Mon, 100 Tue, 100 Wed` | The limit for a run of equal rows does not hold if another column tells them apart |
| `w 70, r 100`, then `w 70, w 100` | A mended key is added to a count that has its goods already. Only a model with the real importer and two keys found this |

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Name a row by its line | A ledger that grows at the top is written again, and is in doubt |
| Keep the old names, and note a new seed for a key whose order changed | A unit that has not seen the change makes the old names again, and so ends the doubt |
| Write a record that raises the doubt | The importer does not know which rows were counted, so mending a row of today would be in doubt too |
| Keep the last file in the unit's folder | Other units lack it, and it is a second store |
| **Inherit names from the last version, and name other rows by the rows above them** | Chosen. With no knowledge, a name is the same only if the key's earlier amounts are, so lack of knowledge costs a doubt |

## The first design, which guessed

Release 0.4.0 paired the rows of two versions by edit distance, and dated all but key-mended rows by the new file. Four scripts broke it with plain use: a moved row,
a returning row, a rewritten neighbour, and an equal row in place of another. Its model had two columns, judged only the end of a story, and let one excuse pardon all of it.

## How it works

Only a ledger that has purely grown gives all its new rows the file's time.

- Each row's blob has its order as a decimal, and a hash of its cells but the key and amount. An inserted row gets a fraction, so it is the only row written.
- `LedgerGrowth` lists the ways of growing: at the end, on top, anywhere, and with renumbered lines. Each says whose other cells may have been edited.
- `LedgerEdits` keeps the rows outside an edit that has 16 unchanged rows on each side, or the file's end below. It gives up if those rows repeat themselves, if an equal row
  nearby has another time, or if a row may only have moved.
- Otherwise a row keeps its name and time only if the file has as many exact copies of it. Any other row gets a fresh name, and the oldest time that it could have had.
  The merge's rule for late records then raises the doubt, and only a later count ends it.
- A row that returns from an older version gets its old time and a fresh name.
- A key with a backdated row gets a row of 0 with the file's time. Otherwise running figures would never look fresh.
- With no sight of the last version, its hash still shows whether the file starts with its rows. If not, all rows take the ledger's oldest time.
- Every step is a pass over an external sort, so memory does not grow with the file.

| Tried or weighed | Outcome |
|---|---|
| Cells that occur in both versions must always match | On paper, it doubts a status that goes from "due" to "paid", and a column of line numbers |
| Every fresh row takes the oldest time of all that went | Built. Mending soap put water in doubt if it gained a row in that saving. A row that leaves another with its key and cells now dates only rows with its key or amount |
| Any row that an older version had is returning | On paper, a 100 that was mended to 50 would put the next true 100 in doubt. The key must also have had more rows with those cells |
| Rows above the first change keep their names | Not built. It guesses which of two equal rows was mended |
| Rows repeat themselves if they are the same one edit's length further down | Built. 7 of 3,000 random ledgers were wrong with no doubt, because a removed period slid down into the next edit. With every shorter shift tried too, none of 6,000 is |
| `List.hashCode` for the cells | Built. Waybill numbers collided with the hashes of 0.4.0, so it is a real hash now |
| Matching each old row to the first equal new one | Wrong when many equal rows are put on top, so that shape is tried first |

## The model

`LedgerModelTest` runs the real importer and merge, and judges both keys after every step. An excuse lets a sum be off by just the amounts of its lines, until the key is counted.
With the first design, 300 stories of each habit had 27 silently wrong `ROUGH` stories, one `MENDED`, and one clean `REMARKED` story in doubt.
It then found two faults in the new design: a remark that was edited back looked like a returning row, and a second unit knew no version before an undo.

| Stories from seed 200,000, by their worst step | Right | Right, in doubt | Wrong, in doubt | Wrong, excused | Wrong otherwise |
|---|---|---|---|---|---|
| `APPENDED`, `INSERTED`, `REMARKED` and `SORTED`, 5,000 each | 20,000 | 0 | 0 | 0 | 0 |
| `MENDED`, 10,000 | 5,778 | 245 | 3,779 | 198 | 0 |
| `ROUGH`, 10,000 | 5,472 | 440 | 4,019 | 69 | 0 |

No import was refused. So 1.3% of hostile stories have a wrong sum with no doubt, each with [an excuse](#what-is-left): 198 `MASKED_MEND`, 57 `REPLACED_LINE` and 13
`EDITED_WHILE_LEFT_OUT`. One story has two. An earlier run, from seed 100,000, had five with none. Three were [a bug](bugs/returning-version-takes-old-names.md).
In two, the model had excused the line that took another's place, and not the line that it displaced.

The excuses for a line that gives its place to an equal one were added after such stories failed. A hash cannot tell a new waybill from an edited remark.

## Tests that changed

- `aLongLedgerIsInDoubtOnlyOnTheKeyThatWasMended` was given waybills for a while, in the belief that it demanded a guess at which of 500 equal rows went.
  Their neighbours show which, so it is as it was. The form with waybills is `aLongLedgerMayGainWaybills`.
- `aCorrectionThatIsCutShortAnywhereCountsWholeOrNotAtAll` expects two more records, the rows of 0.

## What is left

In each of these, two true stories give the same files, and so the same records. The importer takes the first. If the second is true, the sum is wrong with no doubt.
The key `w` is counted as 1,000 after the first file.

| Excuse | Files | First story | Second story |
|---|---|---|---|
| `MASKED_MEND` | `w 100`, then `w 50, w 100` | A delivery of 50 is put on top: 1,050 | The 100 is mended to 50, and 100 more come: 1,100 |
| `MASKED_MEND`, by a sort | `r 5, w 100`, then `w 100, r 5, w 50` | The file is sorted, and 50 come: 1,050 | The 100 is mended, and a new 100 is put on top: 1,100 |
| `REPLACED_LINE` | `w 10 WB1`, then `w 10 WB3` with a new row of `r` | A mistyped waybill or a remark is corrected: 1,000 | WB1 is deleted, and WB3 brings 10: 1,010 |
| `EDITED_WHILE_LEFT_OUT` | `r 100 WB1`, then no such row, then `r 100 WB1 seen`, then `w 100 WB1 seen` | The row is deleted. More comes on that waybill, and its key is mended: 1,100 | A filter hid the row, which was water all along: 1,000 |
| None needed in these runs | `r 100 Mon`, then `w 30 Mon, r 5 Mon` | The rice is mended to 5, and 30 of water come: 1,030 | The row is mended in both cells, and 5 of rice come: 1,000 |

To doubt them would doubt every insertion, every edited remark, and every delivery after a deletion. Guessing which column holds waybills was weighed, but a corrected
waybill is as true a story as a replaced one.

Rows with `--time` keep their old names, since a mended one is late. The manual lists the needless doubts.
