# Values that follow the rules and mislead

## The problem

Four ordinary actions each ended in a wrong go, on a complete read with a valid proof:

- A second, different record under a used `id` was called saved and never counted.
- `import` put keys in NFC and `append` did not, so one road was two keys, one open and one closed.
- Last week's sheet, imported after a report, became the unit's word.
- Two units imported one file, and its sums doubled.

We first took these for four bugs in four writers. They are one: a writer works with no hub in reach and may have lost its past, so it cannot
know what others, or it itself, have written. Only a reader has all the records.

## Options

| Option | Verdict |
|---|---|
| Change the merge: fold keys, let time win within a unit, count imports once across units | Changes answers at old frontiers. A unit whose clock once said 2035 could never correct a key, and any unit could cancel another's rows by writing their ids first |
| Normalise keys when they are written | Does nothing for stored keys, and an app that reads back the key it wrote would find nothing |
| Refuse oddly spelt keys | The closure is then not recorded at all, and the go stands |
| Have `decide` read the key's history and its whole kind | Grows with both, and a hot key has millions of records |
| Walk the sorted index for other spellings, with no new entries | No rebuild, but by our estimate hundreds of seeks a read, and a scan of the epoch in memory |
| **A signed query for what a value leaves out, answered from rare index entries** | Chosen. Values keep their bytes, and an audit recomputes the doubts too |

Writers still refuse what they can see, since that is the cheapest time to mend it. Only the chosen option was built.

## What it costs a hub

`IndexBench 3`, CPU and disk for each record, on a shared 32-core machine at a load of about 50. Its keys are lower case, so we also ran it with a capital in each.

| Keys | Before | First version | Second version |
|---|---|---|---|
| Lower case | 4.08, 4.56, 3.76 µs; 40 bytes | 4.01, 4.70, 4.30 µs; 40 bytes | 4.14, 4.46 µs; 40 and 45 bytes |
| With a capital | 3.85, 3.71, 3.87 µs; 40 bytes | 6.39, 6.20, 5.00 µs; 55 to 59 bytes | 4.82, 5.64 µs; 47 bytes |
| Lower case, each with an id | 14.95, 14.62 µs; 72 to 74 bytes | 16.40, 16.71 µs; 80 bytes | Not run again |

A key that is its own fold needs no entry, so the first row moves by no more than the noise. The first version noted every other key in each epoch. The second remembers half a
million that it has noted. A rendered read of one key now also asks for its doubts; we did not measure that.

## The unit's table of ids

The check had to outlive restarts and the trimming of the outbox, with no sync and no memory for each id, and each `muster append` is a new process.
A set in memory fails the last two, and sorted files beside each segment need merging. We chose a hash table in one file that grows by levels and moves
nothing. It is synced only on closing; after a crash the outbox is read again from the last close, and ids past the log's end are freed.

| A million records in one append, 64 MB of heap; CPU of three runs | Without the table | With it |
|---|---|---|
| No ids | 0.73 to 0.76 µs | 0.64 to 0.92 µs |
| Each with an id | 0.83 to 1.00 µs | 7.5 to 9.8 µs |

That is a read for each level and one write. It would have added 8 s to an import of a million rows, whose ids are hashes of the file anyway, so those are left out.
The file is sparse: at a million ids it is 307 MB long, since a few full buckets have opened the next level.

## What went wrong on the way

- The fold of a `set` key kept only the time of its newest record. At a past frontier that record is the last, and its value was missing. The test that compares the index with the plain merge found it at once.
- Comparing a repeat with its first use by reading that record would have let a unit make a hub read 1 MiB for each tiny repeat. The index keeps a digest.
- Only each unit's first copy of a file was compared, so a file that was taken back and imported again escaped. Batches now have two more digits.
- "Jumla" is Swahili for total, and a district of Nepal. And one real file says "total" in a column of most rows. So a cell outside the key marks a total only if the amount agrees and the row above does not say it.
- The simulator's units reuse ids on purpose, and the new refusal broke its test.

## What is still not seen

- [Some edited copies](bugs/j4-edited-copy-at-another-unit.md) of a file at a second unit, and a file that a unit imports again after losing `imports/`, if the first time was with `--replaces`.
- Letters of different scripts that look alike, and missing accents. The first needs Unicode's table of confusables, and the second would join real Vietnamese names.
- A hidden report below a still later one that has been superseded, since the index keeps one highest time for each unit.
- A row that was said again when a later import was taken back is no longer part of its own import, and outlives that one's withdrawal.

## Respelled files

We ran `import` on 366 rewritings of six files, as spreadsheets and people save them. Two were misread in silence: under `set`, a number with an exponent or
in full-width digits became text. One was refused for no good reason: `2.75E+02` to add. All three are now numbers.
