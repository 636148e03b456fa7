# A smaller importer

## The problem

The importer was to be smaller than the 9,201 lines of 0.4.1, and had grown to 9,922. That is `wc -l` of the main sources of `client.sheet` and `client.table`.
The fixes of [the second trial](second-trial-of-depot-work.md) took it to 9,987. It came to 9,196, and is over the goal again since the notes of old imports were put back.

## What went

| Step | Lines after it | What a user sees |
|---|---|---|
| One `ImportJob` in place of the same five arguments in ten classes. One visitor for records from the outbox or a hub. One reading of typed cells for maps and workbooks. The sort's file is a `DiskFile` | 9,577 | Nothing |
| No guess whether a row that repeats its key's heading is data | about 9,555 | Such a row is refused. Rename the column |
| Imports of 0.1 to 0.3 are described by the log. No guess whether an upload with no time is a retry. `commons-io` in place of `TextFile` | about 9,400 | See below |
| Small duplicates, and a few getters of final fields | 9,196 | Nothing |

No file left those two packages. `SavedRecords.visitSince` had a default that only the tests' hubs used, and they now have it.

**Old imports.** The notes in `UNITDIR/imports/` told which path an old import came from, and its times once the outbox had dropped it. The importer already had to work with no notes, so there were two ways to do one job.
That was a wrong guess, and the notes are read again (below). One refusal stays: an undated file that shares a key with an old import needs `--replaces` or `--separate`. Before, it had to share an amount or the path.

**Uploads with no time.** Reports that came before, with neither `time` nor `saved`, were refused if the unit had since written to their keys. Now any later record is enough, and the answer is still to give `saved`.

## What we tried and put back

| Deleted | Lines | Why it came back |
|---|---|---|
| Taking the computer's zone, with a warning, for rows over a day old | 14 | The script `local-time-row-is-added-after-count` starts with such a file, and gave no verdict |
| The undo of an old import by a file that is now refused | 16 | It is the script `old-import-cannot-be-undone`. It reads the old note |
| The content of a correction that 0.1 made | 16 | Its id does not give it, and the stored fixture of 0.1 imports that file again. It reads the note too |
| All other reading of old notes | about 110 | With the log alone, the same file was refused where it had been recognised. `FixturesTest.theImportIsRememberedAndCanBeTakenBack` failed for the two oldest fixtures, and users gained nothing |
| Passing the mended file after an undo unasked | 12 | To undo, mend one cell and import again is clean work, as several tests said |

## What we weighed and kept

- **The second thread** (`ComingRows`, about 100 lines). In a profile of a million rows to `set`, it did 5.9 s of work beside the main thread's 8.4.
- **`ImportingUnit`,** which is nearly `OwnLog`. Merging them saves 50 lines here, adds half of that elsewhere, and breaks the Java API.
- **Subtotals that are labelled outside the key.** To refuse them saves 26 lines, and a ledger that has them would need `--totals-at` with new line numbers each day.

Our wrong guess was that duplicates alone would do it. They gave about three quarters. The rest of the code is checks, and each has a wrong sum behind it.

## Speed

A million rows still miss the goal of 10 s. That profile has 3.3 s of the main thread for checking and sorting rows, 1.4 for their summary, 0.7 for the comparison and 2.0 for the outbox. Nothing can be sent before that ends, since a bad row refuses the whole file.
No one method has over a fifth of it, and we changed nothing for speed.

The smaller importer is a little slower. Until those rows were queued, on four busy cores and in turn, 69fe53b3 took 13.7, 13.7 and 13.8 s, and this one 14.1, 15.9 and 14.5. Other changes came between the two builds, and were not separated.
A first race was worse, 14.9 to 15.9 s. Its profile showed 0.3 s in a pattern for a key's last full stop, which is gone. The sort then also asked for its file's size three times a block, and now does once. That was not timed.

## A second attempt, for 0.5.1

The goal was the 9,465 lines of 0.5.0. The importer had 10,827, and has about 11,090 after seven more fixes, so that is a miss. One owner for an import's sorts, one step of the cursor in place of three, and a flag that nothing read saved a few dozen lines. A search for members with no caller found no other.

We then read each rule, to see whether [the one comparison](one-comparison.md) or the merge's new doubts had made it needless. None was removed, and none of these was tried:

| Rule | Why it stays |
|---|---|
| `RespeltNames` | The merge doubts a respelt name only within one key, and this also finds a mended key |
| Refusing a new sheet that has another's rows | The merge would doubt the keys afterwards, but the manual promises a refusal |
| `SpoiltKeys` | The merge joins `7` and `007`, but not a date or garbled letters with their source |
| The hash of a version on top of a file | Without it, a growing ledger is asked about whenever its outbox has been trimmed |
| Reading the imports of 0.1 to 0.4 | They are stored data, and a file that is not recognised counts twice |

To reach the goal, a documented behaviour would have to go, such as files with no name or the search for totals and balances.
