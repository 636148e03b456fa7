# Rows with no name and no time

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

## How it works

- Each row's blob has its order as a decimal, and a hash of its other cells. An inserted row gets a fraction, so it is still the only row written.
  Fractions grow where rows are always inserted at one place, and start again when all rows are written, which is at least every 900 versions.
- The last version is read from the outbox, or else from `--hub`, where it costs a read of the kind's history. So does a sheet that two units import to.
- If insertions alone explain the new file, all rows keep their names. Otherwise the rows are paired by edit distance in windows of 1,024, with a mend costing less than half of an
  insertion. Rows that have only moved keep their names if their key and other cells still have the same amounts.
- A row whose key was mended keeps its first time, so a count that is later finds it late. A mended amount takes the new time, or a sheet of running figures would never be fresh.
  Named rows can have no such blob, since it would make equal rows conflict. They all keep their times.
- Every step is a pass over an external sort, so memory does not grow with the file.

**A wrong guess.** Matching each old row to the first equal new one looked harmless. When 1,500 rows of a few amounts were put on top of 1,500, the counted names went to the new rows, and a later mend was
blamed on the wrong ones. One block of insertions is now tried first.

## The models

`ShelfModelTest` has the typos back, with a plain twin of the naming. Of 10,000 stories, 7 are wrong with no doubt, and in each an importer was given a file that inserting rows would give too.

`LedgerModelTest` runs the real importer at two units, with two keys and three amounts, so that chance likenesses are common.

| 4,000 stories each | Right | Right, in doubt | Wrong, in doubt | Wrong, with the file of an innocent edit | Wrong otherwise |
|---|---|---|---|---|---|
| Rows are appended, and no unit asks a hub | 4,000 | 0 | 0 | 0 | 0 |
| Rows are inserted anywhere | 4,000 | 0 | 0 | 0 | 0 |
| One row in four may be mistyped | 2,747 | 160 | 1,054 | 39 | 0 |

Two of the 39 swap two amounts of a key while another key grows. We excused them after seeing them: that is the file of a sort and an append, and a doubt would hit every key of a sorted sheet.

## What is left

- Mends that give the very file of an insertion or a sort. A row in which both key and amount were mended, or an amount of 0, is likewise a new delivery to the byte.
- Rows with `--time` keep their old names, since a mended one is late. One case passes: a row's key is mended, and the same edit adds a row with its old key, amount and time.
  For that key it is the same rows, so only the other key can be in doubt.
- Needless doubts, on counted keys only: one edit both sorts and changes a key's rows and no column tells them apart; over 1,024 rows are inserted together with a mend; or a ledger
  that has not only grown at its end is imported where neither the outbox nor a hub shows its last version. A sorted ledger is also written again whole, once, when it next changes.
