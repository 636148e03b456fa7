# One comparison for every op

## The problem

The review of 0.5.0 had 43 scripts on imports, the fourth round of such bugs. `NamedRows`, `LedgerRows` and `ReportRows` each had [a list of suspicions](accepting-changes.md), picked by the new file's options. Whatever was on no list passed in silence.

## The design

`VersionCheck` now says what may pass, and lists the rest. Those three classes only pair rows. It is given one `RowHistory` for each key and name, whatever the op.

| A version passes unasked if | Evidence |
|---|---|
| It is read as the last one was | The op, and a digest of the columns that are used, in the sheet record |
| No row goes, or goes back with no later time of its own | Earlier versions' rows. Whole rows are compared cell by cell, since a stale copy often has a new remark |
| The history is at hand | A hub; or all versions in the outbox; or the last version's word that the sheet has only ever grown; or a row's time after the last import |
| No option leaves out a new row | Hashes of the keys and amounts that the last one left out |

Adds with neither names nor times are still paired by `LedgerRows`, and `AbsentRows` lists the ones that go or come back. They pass their history on in each sheet record.

`OlderRows` then sets each report beside the unit's others, by one rule in place of three. A row replaces a differing report only if its time cell proves the order. A file's date can prove a row older, and never newer. A row takes that date only if it is new, or was edited in columns that both versions have.

| Tried or weighed | Outcome |
|---|---|
| Ask whenever an earlier version is out of sight | Not built. Any ledger whose outbox has been trimmed would be asked at every import. One flag, "only grew", spares it |
| Pass on a hash of every former row in the sheet record | Not built. It grows without bound, would confirm guesses in a protected kind, and sheets of 0.5.0 would still need their rows read |
| Take all of a unit's unnamed files for one list | Not built. An old list that is copied today would replace a closure, on its file's date alone |
| Let `--older skip` leave out an unchanged row unasked | Built, and the random test failed. A road that closes again has the row that it had before. With no `--time`, each such row is now listed once |
| Compare an unnamed file only with its own path | Built, and the random test failed: a stale copy was saved over another file. An edit is also listed if any earlier file in sight had that value |
| Take any new row after an undo from the same path for the mended one | Built. It asked even when all undone rows were there. Now only a row that has vanished without trace does that |

## Numbers

`RoadsModelTest` is new. Clerks edit a list of four roads, with times, dates or neither. They open old copies, add a column, trim their outboxes and report roads by themselves. A road must read as it was last recorded, or be contested or in doubt. At one unit it must also be no fresher than it was seen.

| 200 stories each | Wrong in silence, before | After | Imports asked, before | After |
|---|---|---|---|---|
| `CLEAN` | 0 | 0 | 0 of 2,966 | 0 of 2,966 |
| `ALONE` | 66 | 0 | 758 of 1,841 | 1,177 of 2,292 |
| `TOGETHER` | 39 | 0 | 726 of 1,865 | 1,069 of 2,111 |
| `APART` | 41 | 0 | 714 of 1,879 | 1,005 of 2,044 |

A story ends at its first wrong answer, so there are more imports after. The story changed a little between the columns. The clerk now reads the lines that `--older skip` leaves out. In `APART` she gives `--sheet`, and opens only copies that her own unit has imported, for the reason below.

`ClerksModelTest` has two new habits: `ROUGH_APART`, which mends and undoes with no hub, and `DRIVERS`, whose loads are in forms too. Of 120 stories of each of the six habits, [one](bugs/stale-copy-ends-rivalry-with-dropped-row.md) was wrong in silence. In `ROUGH_APART`, an import that says that nothing changes is taken at its word.

The goal was 10,000 stories, and these are far fewer. The random tests do not play workbooks' tabs, typed cells or a change of op, which have only tests of their own.

## What has the same bytes

| Wrong story | Clean story | Why it is not asked |
|---|---|---|
| A ledger `100, 100` is counted. Its first row is mended to 50, and a new 100 is added: `50, 100, 100` | A load of 50 is inserted on top | The file only grew. `LedgerModelTest` still excuses this, where rows have no name and no time |
| With no hub, a unit first imports a list with R1 open, and then an older copy, which it has never had, with R1 slow. The other unit's version says slow too | R1 has become slow again | Every edit at a unit with no link would be asked about. With `--hub` it is listed |
| One last row is its key's balance, and has a cell wherever the others do | A load equals the sum | Loads of 50, 50 and 100 are common |

## What it costs

- In a list with no times, a state that returns needs `--accept`. So does a new file with no name and no times, for each road that it changes. The earlier script `undo-leaves-row` sets its scene in that way, and now stops there.
- With no `--time`, `--older skip` needs `--accept` for each row that it first leaves out.
- Two units with no hub whose copies differ only in a remark are in doubt on that key.

**The size is a miss.** `client.sheet` had 8,029 lines, and has 8,494, of which about 45 are for reading cells. The old comparisons lost 260, and `VersionCheck` and `RowHistory` have 290. The rest does what nothing did before: 160 to compare numbers that nobody named, and the evidence in the sheet record.
Our wrong guess was that the lists were the bulk. They were about 150 lines. Most of those three classes pairs rows, which one comparison needs as much as three.

## Whether a file follows the last version

Three wrong answers were left, with one cause. The comparison took a file for the successor of the last version on evidence that it had not checked: [the file's date](bugs/older-file-passes-as-a-correction.md), [a time that was read in another way](bugs/stale-copy-in-another-zone-reopens-road.md), or [one rival's rows](bugs/stale-copy-ends-rivalry-with-dropped-row.md) without the other's past. The sheet record now keeps how its times were read and when its workbook says that it was saved, and every standing import is compared.

| New habit | Stories wrong in silence, before | After | Imports asked, before | After |
|---|---|---|---|---|
| `MISREAD` | 71 of 400 | 0 of 400 | 2,102 of 3,851 | 2,482 of 4,311 |
| `RIVALS` | 8 of 300 | 0 of 400 | not noted | 3,192 of 7,330 |
| `DRAFTS` | 3 of 400 | 0 of 400 | 2,235 of 4,327 | 2,269 of 4,336 |

`DRAFTS` is weak. Two of its three stories are probably of [another bug](bugs/skip-drops-closure-typed-beside-old-time.md), which it found, and the third was not traced. Most of its drafts are listed anyway, since some row of theirs goes back. It should mend one road twice far more often. So the fix for an older workbook rests on its own test.

| Tried or weighed | Outcome |
|---|---|
| List every row that a rival lacks, unless that rival has only grown | Not built. After one correction, every merging of two clerks' rows would be asked about |
| Take a row that one rival dropped for dropped, though another has it | Built, and `RIVALS` failed. The other may have brought it back on purpose, so to lack it is listed too |
| Have `OlderRows` distrust the times of an unnamed file that is read otherwise | Built, and `MISREAD` failed in 16 of 300. It reads only recent reports, and lets an equal value be fresher. The file is now listed as a whole |

The importer grew again, by about 160 lines.
