# The importer lists changes, and stops guessing

## The problem

Release 0.4.0 paired the rows of two versions by edit distance. Release 0.4.1 replaced that with [rules for growth, edits, sorts and undos](rows-with-no-name.md). A review then found ten more wrong answers, all where a spreadsheet enters.
The cause was the same each time. A file that lacks a row is a correction, a stale copy or the wrong file, and its bytes do not say which. The importer took it for a correction, and worked hard on which row had become which.

## The design

A version may add rows, and correct a named one. Anything else goes on a list, with a code. `--accept CODE` imports it.

Each step works as if the list were accepted, and adds lines to `ChangeList`. So there is one path through the code, and the list cannot differ from what is then done.
The code is a hash of the lines, the rows, the options that matter and the sheet's heads. A plain `--yes` was the other choice, and would end up in every script, as `--new-version` had.

**Accepting must be safe too,** since people accept without reading. So an accepted row that may be an old one still takes the old time, and a count since is in doubt. `--separate` says that it is new.

| Class | Compares |
|---|---|
| `NamedRows` | Log entries, and adds with a name or a time, by key and name |
| `LedgerRows` | Other adds, by key, amount and other cells, and by order where those are equal |
| `ReportRows`, `OlderRows` | Reports and counts, by key. An unchanged report keeps its time |
| `AbsentRows` | New undated rows with those that have stopped counting |

### Absent rows

A dropped, undone or cut-off row may come back weeks later, mended, after a count. 0.4.1 searched the log for such rows at every import, and needed guesses to stop doubting for ever.
Now each import passes what is still absent to the next, in its sheet record: up to 200 rows, and one entry for any more. A new row is listed if it is a copy of one, or has its amount, or its name or other cells.
Each of the last two ends once it has been asked about, so one undo costs a bounded number of questions.

| Tried or weighed | Outcome |
|---|---|
| One like row uses up an absent row | On paper: an unrelated load of 100 uses it up, and the true one then returns in silence |
| One scale of likeness, which narrows at each question | Built. In a file with no other cells, any row narrowed it past the amount, and a cut-off row returned unasked. So the two end separately |
| Keep the list in the unit's notes | The other clerk's unit would not have it |
| Trace a dropped row to the new one with its key | That is 0.4.1's guess, and is wrong if both cells were mended. It is traced only by its name or other cells. Otherwise every new row of that version may be it |
| Pass an edited remark unasked | It is the very file of a second clerk's equal load in place of the first one's. It is listed, and once accepted is the same row |
| Match each old row to the first equal new one | Built. Wrong when many equal rows are put on top, as 0.4.1 had found. The top and the end are tried first |

## Numbers

`LedgerModelTest` has one clerk and no names or times. These are the same 1,700 seeds of each habit, by their worst step. The clerk accepts every list unread.

| Habit | Importer | Right | Right, in doubt | Wrong, in doubt | Excused | Wrong otherwise |
|---|---|---|---|---|---|---|
| The four clean ones | 0.4.1 | 6,800 | 0 | 0 | 0 | 0 |
| | The list | 6,800 | 0 | 0 | 0 | 0 |
| `MENDED` | 0.4.1 | 988 | 50 | 630 | 32 | 0 |
| | The list | 978 | 62 | 628 | 32 | 0 |
| `ROUGH` | 0.4.1 | 929 | 76 | 679 | 16 | 0 |
| | The list | 929 | 75 | 670 | 15 | 11 |

The 11 were our wrong guess that an accepted "is taken for" needs no doubt: a new waybill with the amount of a row that went was taken for that row. A row that cites another waybill is now another delivery.
After that, only the first 300 seeds of each habit were run again. None is wrong, the clean ones have no doubt, and `ROUGH` needs no excuse.

An excused story has a file that only grew, by its bytes, or a row that the accepted list called the same as an old one.

`ClerksModelTest` is new. Two clerks keep a ledger of waybills, with or without `--name-by` and local times. They open stale copies and the wrong file, and forget `--zone`. It has no excuses.
A clerk accepts a list only if her file is the right one. The test also demands that a ledger which only grows is never refused, and that the list names each row that a stale file would lose.

| 2,500 stories each, from seed 10,000 | Right | Right, in doubt | Wrong, in doubt | Wrong | Imports refused |
|---|---|---|---|---|---|
| `CAREFUL` | 1,658 | 0 | 842 | 0 | 0 of 28,608 |
| `FORGETFUL` | 1,958 | 0 | 542 | 0 | 11,538 of 29,022, each a stale or wrong file, or with no zone |
| `APART`, mostly with no hub | 470 | 600 | 1,430 | 0 | 6,136 of 25,286 |
| `ROUGH` | 1,404 | 261 | 830 | 5 | 20,397 of 40,422 |

This run was before that fix too, and the two of the five that we read have that cause. After it, the 1,875 `ROUGH` seeds from 10,625, which have all five, gave 1,046, 203, 626 and 0.

All of them ran again at 9c1f18f0, with `-Dledger.seeds=2500`. None of the 10,000 was wrong in silence. `CAREFUL` had 1,657 right and 843 wrong in doubt, and none of its 28,699 imports was refused.
The 15,000 stories of `LedgerModelTest` passed too. Of its 2,500 `MENDED` ones, 49 were excused, as corrections among rows that nothing tells apart.

The doubts of `CAREFUL` and `FORGETFUL` are all from dated goods that a count found before they were entered. The test allows no other there.
The first runs found [two](bugs/two-clerks-equal-loads-pass-for-one.md) [bugs](bugs/rival-row-loses-its-time.md), and that a misnamed ledger was not compared with another unit's sheet.

To see the test fail, two guards were taken out in turn. With no list, 95 of the 120 stories that are not `CAREFUL` were wrong in silence. With no check of zones, the habit `FORGETFUL` failed.

## What it costs

- A remark that is edited in a ledger with no `--name-by` needs `--accept`.
- A correction beside new deliveries, in rows that nothing tells apart, doubts their counted keys unless it has `--separate`. 0.4.1 spared other keys and amounts.
- In a long ledger of equal rows, a removed row has all its equals written again. 0.4.1 told them apart by their neighbours.
- A changed row keeps an old time, and no row of 0 says that its key is fresh. `@age` errs toward no-go.

**The size is a miss.** `client.sheet` and `client.table` had 9,201 lines, and have 9,185. We expected about 7,000. Some 2,850 lines of guesses and of writing for old clusters went, but to list changes takes a comparison for every op, where only undated adds had one.
The rest is reading files (2,700), and finding what a file with no `--sheet` is, with the imports of 0.1 to 0.3 (1,100). Each check there stands for a wrong sum that was found. Only requiring `--sheet` would delete them.

## The earlier scripts

66 of the review's earlier scripts import, and were run through a wrapper that gives `--accept` whenever it is offered. 65 are right. These were given it:

- `imports`: older-sheet-hides-newer, reimport-after-upgrade-revives-old-value, zone-name-guessed.
- `new/sums`: filled-gap-adds-counted-ledger, included-row-mended-counts-twice, ledger-rows-that-return-count-twice, mended-key-in-sorted-ledger-counts-twice, mending-another-row-ends-crossed-doubt,
  narrowed-grant-counts-half-a-sheet, new-ledger-row-passes-for-same-version, renaming-a-sheet-revives-old-version, restored-unit-says-already-imported, revocation-doubles-counted-ledger, withdrawn-row-returns-with-next-version.
- `open`: replaced-rows-still-exported, whose times have no zone.

`imports/old-import-cannot-be-undone` is retired as it stands. It undoes an import of 0.1 without raising the cluster's level, and nothing is written below level 0.4 any more. With the level raised first, it is right.
`old-withdrawn-import-blocks-go` and `old-corrected-import-doubles-unseen` give no verdict for the same reason: each ends in a take, which is refused below level 0.4.
Their bugs are [here](bugs/old-withdrawn-import-blocks-go.md) and [here](bugs/old-corrected-import-doubles-unseen.md). The other scripts ran on the first version of this design.

After the rules for slips and lone balances, `imports`, `dispatch` and `latest/wrong` ran again with no wrapper: 80 of 84 were right, and 82 of their controls. The four are the three above and `undo-trusts-rotten-copy`, which no longer applies.
The two controls are that of `old-import-cannot-be-undone`, and that of `date-format-drops-time-of-day`, whose times name no zone. 500 seeds of each habit of both kinds of story passed too.
