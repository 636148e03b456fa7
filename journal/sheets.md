# Sheets: what an import writes

## The problem

An import was a list of rows with ids made from the file. Nothing could be withdrawn, so an undo wrote an opposite for each row, and said
each hidden report again. That needed the unit's whole past, on every branch and at every earlier holder of its name. Nineteen classes
reconciled a book of notes with the log, and each round of testing found new histories that they got wrong. A ledger of 100,000 rows that grew by one
wrote 200,001 records.

## The design

A row names its sheet and a **part**. The sheet record comes last, and lists the parts that count. So a killed or half-spread import is void,
a correction is one step, and an undo is a sheet record with no parts.

| Question | Options | Chosen, and why |
|---|---|---|
| How does a grown ledger stay cheap? | Tag rows with the version's hash, as the design review had it: every version writes every row. Chunks cut by content: the last chunk is written again each time. A prefix hash: fails if the new row is on top. Listed parts | Parts. The rows are compared as sets, so the new row may be anywhere. A first import is cut into up to 128 parts, so that one edit does not cost the whole file |
| What names a part? | A hash of its rows, or a random number | Random. Our first thought was the hash, so that two units would write one part. But then a later version that lists its own part would also count the other unit's rows, which it never compared |
| How is a row removed? | Supersede it, or write its part again without it | Write it again. Superseding is for good, and a rival version may want the row |
| Which parts may be listed again? | Any that a hub shows, or only those in the outbox | The outbox. A log has no holes, so no frontier can have the sheet record without its rows. Writing all rows is always right, so a doubt about this costs only bytes |
| Does a new version need an option? | The review asked for `--new-version` always | Only to go back to a replaced version. `--sheet` is already the user's word, and a stale copy is the one case with something to be unsure of |

Under `set` a unit's last record wins, so a part is kept only if no row would be written after a later one of its key. Rows with no times take
the time of each saving, and are always written.

## Files with no name

0.3's command line must go on working, so such a file gets a sheet name made from its rows.

**Our first idea was one name at all units,** so that one file would count once. It is wrong twice. Two depots that each got `water,100` would count 100,
which is a row dropped on a guess. And 0.3's manual tells one of the two units to undo its import, which would then take back both. So the name also has the
unit's first holder in it: it is the same after a restore or a carry, and differs at another unit.

Two units' files then need a doubt. Three rules were weighed:

| Doubt if | Misses | Doubts wrongly |
|---|---|---|
| Half of the rows have the same cells, as in 0.3 | A copy with a new column, or many edits | Almost never: 0 of 13,908 pairs of real sheets |
| One key and amount are shared | A copy with every amount changed | 277 of those 13,908 pairs |
| Both add to one key | Nothing | Every key that two units import to |

The counts are from [the bug](bugs/reworked-copy-at-another-unit.md). We chose the second. In 0.3 a wrong doubt had no cure but to resolve each key, and now
two `--sheet` names end it for good. The third would have stopped ordinary 0.3 scripts that nothing is unclear about.

Within one unit the importer refuses instead, by 0.3's rules, since it can ask.

## What the unit remembers

The sheet record's blob describes its file: name, time, hashes. So the log is the whole truth, and `data/import-notes` only saves reading it again and
outlasts trimming. It is inside `data/` so that moving a damaged outbox aside takes it along, and it holds the log's root, so that notes of a lost
log are dropped. It is marked before an append. If that mark is found after the records were trimmed, the unit asks for a hub.

We weighed keeping a copy of each import's rows, as 0.3 did. It makes every comparison exact, and is a second store to keep true. Without it, a
long import with no times that has been trimmed makes the next file need `--hub` or a name. A short one is compared by its sample.

## Before the roster is at 0.4

We first meant to allow only a plain import there. An old fixture showed that `--replaces` of a `set` file is as ordinary, and a cluster may stay at 0.3 for
weeks. So version 1 undos are still written, from the outbox alone, except where a report would have to be said again. That was the part with the bugs.
Such rows carry a sample in 0.3's form, with [marks of both releases](bugs/edited-copy-across-releases.md).

## Memory and time

Every check is a pass over rows in some order, so one external merge sort serves all of them, with runs of 8 MiB.
A million rows are checked with a heap of 48 MB. No bulk append was needed: the outbox takes about a tenth of the time.

**The target was 3 s for 100,000 rows, and it is missed.** These are seconds for the whole command, with three hubs that had just started on one quiet machine of 32 cores.
The versions took turns, three times each. The ledger has six columns, with times and uneven keys.

| | 0.3 | Sheets, at ed547c20 |
|---|---|---|
| The ledger, until saved | 9.2, 8.0, 8.3 | 7.2, 6.5, 5.9 |
| The ledger, until queued | 7.2, 6.7, 6.5 | 5.1, 4.5, 4.6 |
| One more row, until saved | 10.5, 11.5, 11.1 | 4.6, 4.6, 4.6 |
| Two columns and 100,000 keys, until saved | 6.6, 6.9, 6.4 | 5.5, 6.1, 5.3 |

A second round, on another such machine, timed the ledger until queued. `muster status` alone took 0.9 s there.

| Change | Seconds | Kept |
|---|---|---|
| None | 5.6, 5.3, 5.1 | |
| An import in the start-up archive's rehearsal, no spool for a unit in this process, and one plain comparator. They were not timed apart | 4.8, 4.9, 4.9 | Yes |
| That, with a first heap of 512 MB | 5.0, 4.8, 4.9 | No |
| That, and runs of 32 MiB, so that nothing is sorted on disk | 4.7, 4.8, 4.9 | No |
| The kept change, with huge pages | 4.9, 4.7, 4.8 | No |
| The kept change, with only the quick compiler | 9.5, 7.8, 9.4 | No |

We expected the sort and the collector to matter, and they do not. The profile is flat, and the time is mostly warming up: 5 million short rows took 45 s on a busy machine, which is 9 µs a row,
against 40 µs for the first 100,000 of the ledger. Not tried: reading, hashing and appending on separate threads, and fewer hashes. A row takes about ten, four of them
only to match the ids of earlier releases.

## What did not shrink

The review expected about 3,200 lines to go. The history of opposites and restatements did go. But the importer as a whole went from 5,162 lines to about 5,900, with its
Java API, its HTTP route, the sort and counts. About 1,100 of those find what a file with no name is, and 400 read and write the imports of earlier releases. Requiring `--sheet`, as
the review did, would delete the first, and break every script of 0.3.
