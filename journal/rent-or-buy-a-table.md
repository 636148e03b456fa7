# When a question needs its kind's table

**Problem.** Reads had been tuned on one shape: a million keys with one row each. We timed about forty commands at two sizes on other shapes, and then 19 on a store of 200 GB, and looked for time that grows faster than its job.
All figures are single runs on four cores of a busy AMD EPYC, which also ran the command.

## Other shapes

The shapes were one long log, a few keys with many versions, thousands of kinds, a ledger by sheet and by name, and a second version of a sheet. Five times the records took under five times as long, but for the first row here, and perhaps the last.

| Seconds | 50,000 records | 250,000 |
|---|---|---|
| A filter that nearly all of one long key's entries pass, as CSV | 3.3 | 31 |
| That key with no filter | 2.0 | 6.1 |
| `--contested` of every kind, with a kind for every 20 records | 20 | Over 60 |

The filter went through all of the key's rows for each 1,000 that it listed. It now takes 9.8 s, where no filter took 7.4 in the same run. The list of contested keys takes a request for each kind, at about 8 ms. That should be linear, and was left.

## The large store

It has 280 million records, on a compressing file system in a loop device, with nothing cached at first.

| Seconds | Before | After |
|---|---|---|
| `--contested`, every kind: 4.25 million lines | Timed out | 76 |
| A filter on a prefix with 2,700 records, in a kind of 84 million | Timed out | 2.6; 1.6 for another prefix |
| The count of that kind's busiest key: first; again | Timed out | 15; 1.3 |
| The count of a prefix ten times as broad | Not run | 17 |

Each of those began a table of the whole kind, which the hub then goes on making for up to an hour.

| Option | Verdict |
|---|---|
| Make every kind's table ahead | No. At 100 bytes and 10 µs a row, that is 8 GB and a quarter of an hour for this kind |
| A table for each prefix | No. Prefixes overlap, and each would have to follow the index |
| A larger fixed number of rows from the index | No. Where a small table is ready, it answers 500 times as fast |
| **Read from the index until that has cost about what the table would, and then start again with the table** | Chosen: `QuestionReader.rowsToTry` |

The table's cost is its rows if it has been made, and otherwise a guess from the size of the store. A page that resumes within a long series also tries the index, until fewer than one record in eight has matched.
Narrow questions now read their records side by side, as pages do. That covers only a key's newest postings, which is why the busiest key is still slow from a cold disk.

## What is left, and its floor

- **Contested keys in one second** is met by the list with two sides of each key: 0.16 s over HTTP. After a restart it took 7 s, and 46 s with no table. The command prints every report, 206 MB of text, in 44 s for that kind.
  The hub reads for 11 s and renders for 11, and the command parses for 6 and collects for 6, all in one chain. We did not shorten the list, since a third report may be the only "closed".
- **A cold key** took 14 / 67 ms under a profiler. 45% of that is its records, each of which needs one or two pages of its log's tree and then its own block. 30% is a seek in each of RocksDB's sorted runs. It is all waiting for the disk.
- **A page of reports** is such reads too, for 1,000 records on 16 threads. Over half of their time is for the trees' pages. A posting with its record's place on disk would spare those, but the read would then go unchecked.
- **A whole kind of sums** has no table. The total of 50,000 took 36 s, and [a command gives up on that](bugs/long-question-times-out.md).
- **A million rows as CSV** cost the hub 16.6 s of CPU, and now 14.6: rows of one plain report skip a token buffer, and the spool holds a repeated cell once. The time did not move beyond the noise: 11.0 and 9.8 s, against 10.4 and 8.7.
  Reading pages is now the longer stage, at 6.7 s, and its profile is flat. Five seconds would take a third core from the hub's writes.
- **Text and GeoJSON by command** took 46 and 70 s for a million rows, and 27 and 26 with a larger young generation. The first two ran beside a build. A page's trees are still copied once, which is 5 s, and 16 s from an export.

## Wrong guesses

- That a fill at idle priority would leave the cores to other work. `muster up` starts hubs in a session of their own, and the kernel shares cores between sessions first.
- That the fill was short of CPU. At 68,000 records a second it used little over one core of four. We did not find what it waited for.
