# Imports, tables, histories and exports

**Problem.** The main path had been tuned, and the other ways in and out had not. A field trial waited 31 s for the last hour of a stock history.
Each of these was given a target. One is met once the hub is warm, three are much nearer, and the rest have hardly moved.

## Results

`bench/time-commands 1000000` on a quiet machine of 32 cores, as two clusters of three hubs with 16 cores each. Each cell is the range of three runs.
Release 0.4.1 took turns with the build of the middle column. The last build ran later, by itself.

| Seconds | 0.4.1 | `7b41f0cb` | `600ec29f` | Target |
|---|---|---|---|---|
| The last hour's 70 rows of 300,000: first; again | 8.0 to 8.9; 6.9 to 7.5 | 0.26 to 0.39; 0.11 to 0.23 | 0.21 to 0.27; 0.11 to 0.13 | 0.2 |
| The last week's 17,000 | 7.2 to 7.8 | 0.67 to 0.73 | 0.58 to 0.70 | |
| A million rows as CSV: HTTP; command | 32 to 37; 33 to 45 | 8.3 to 10.0; 11.8 to 12.2 | 8.5 to 9.3; 10.9 to 12.7 | 5 |
| One key from an export of a million | 8.5 to 9.9 | 2.3 to 2.5 | 2.3 to 2.4 | 1 |
| The first count after the import | 12.4 to 13.0 | 5.2 to 5.6 | 5.1 to 5.4 | 1 |
| The first count after a restart | 1.5 to 1.6 | 1.4 to 1.7 | 1.4 | 1 |
| Importing a million rows, until saved | 21 to 23 | 22 to 23 | 20 to 23 | 10 |
| 10,000 contested keys with three reports each, by command: first; again | 3.1 to 3.5; 2.1 to 2.4 | 3.1 to 3.3; 1.9 to 2.1 | 3.0 to 3.1; 2.0 to 2.2 | 1 |
| `query` | 0.55 to 0.70 | 0.47 to 0.56 | 0.45 to 0.61 | 0.3 |
| `decide` | 1.45 to 1.57 | 1.22 to 1.44 | 1.23 to 1.41 | 0.6 |

The history took 8 s here and 31 s in the trial, whose machine was busy. All other figures on this page are from profiles on a busy machine, and are good only as shares.

## A history of a time

Sums have no rows in a kind's table, so the filter read every record of every sum, once to count and once to list. Nearly half of that was hashing pages of the logs' trees.

| Option | Verdict |
|---|---|
| Give adds rows in the table | Not built. Half of a large store is adds, which is past a table's limit of rows, and the first question would wait for them |
| A new index by time | Not built. Every record would pay for it |
| **Go by the times that postings and subtotals already have** | Chosen: `DatedRecords`. It needs no change to the index |

A repeat's posting has no time, and a phone's has the phone's clock, so those records are always read. With over 65,536 candidates in one series it reads the series as before.
What is left is a walk over the postings that are in no subtotal, twice.

## A whole table

Of 38 s of a hub's CPU, 13 went to finding that no row was in doubt. An earlier review advised keeping a set of the keys that could have a doubt. The index has one, but every imported row is in it,
since a sheet can put its rows in doubt. And reading a series twice cost a seek backward in RocksDB.

| Change | That stage, before and after, in seconds of CPU |
|---|---|
| Note suspects while reading the values, with `PlainSeries`, and keep a short series' chunks | The index: 17 and 3.3 |
| Spool cells as escaped bytes, reuse a column's last cell, and build no label for each row | Printing: 4.0 and 2.4 |
| Join those bytes into lines, in place of a CSV library that takes strings | The last pass: 2.0 and 0.9 |
| **Lost:** make each row's JSON on a third thread | No gain in time: 8.5 to 9.3 s against 8.3 to 10.0 |

The third thread is in the commit "Page through a broad filter in linear time, and parse a table's rows ahead", and was taken out again. So printing is probably no longer the limit.
Pages follow each other by cursor, at about 4.7 s of CPU in all, and the 363 MB leave only after the last, since the header names every field. The floor of this design is about 6 s.
To go lower, ranges of keys must be read side by side, which would take a hub's cores from its writes.

**A broad filter was quadratic.** No target named it, and it was the worst gap that I found. Each page scanned the whole table and sorted all matches, so a million matching rows did not end in 45 s.
A later page now takes series in the index's order, and scans the table only once that has cost as much. The million take 19 s, and a quarter of them 9.6 s where it was 15.6.
I did not keep the matches between pages, since that needs a sorted copy of a million names for each reader. This replaced a like shortcut that served only contested keys.

## One key from an export

Checking the file took 1.4 s of 12, and indexing all of it the rest.

| Option | Verdict |
|---|---|
| Keep the index between commands | Still no: it would leave personal data behind |
| Index only the wanted kind | Wrong. A record of any kind can supersede another, or use its request id first. And the wanted kind is usually the large one |
| **While checking, note what could tie records together, and index only what is tied to the question** | Chosen: `RecordCensus`. It takes 16 more bytes of scratch for each record |

A few records then fit in the heap, so RocksDB is not loaded. Other threads now decode and hash the file ahead of the check. Those two changes were not timed apart.
An export of 10,000 records takes 0.74 s, so that is the floor for a new JVM. The other 1.6 s are the check of every record, which I would not give up.
A log with a fork is indexed whole, and so is everything if ties reach past 262,144 links.

## The first count

A table cost 13 µs a row, and was begun only after two quiet seconds. It is now begun while a large import arrives, and other threads parse its rows.
I expected it to keep pace with the import, which sends about 60,000 rows a second. It is still 5 s behind at the end, and **I have not found out why**. The index, at 4 to 5 µs a row on one thread, is my first suspect.

After a restart, half of the time is one step in RocksDB for each series, to learn that it has nothing new. Two ways round that were not built. A mark for each kind of its last epoch would be stale
after a hub had run the previous release. Reading the records since the save helps only a hub that was idle.

## The import

Checking and queueing took about 14 s of one thread. Parsing, merging the sorted runs and making records now run a batch ahead on a second thread. The patterns for totals and balances are tried once for each distinct cell.
**The time until saved did not move.** About 16 of its 21 s are sending, at 11 MB/s over loopback, before and after. I had profiled on four cores, where the three hubs and the importer
starved each other, and so took the importer for the limit. What holds the sending back is not known. The unit's own share is 6 µs a record, of which a quarter is hashing the outbox again.

## Contested keys

The command prints every report of each key, since [a third report may be the only "closed"](bugs/replaced-rows-still-exported.md). With hundreds of reports on each of 10,000 keys that would be over a gigabyte of JSON,
so one second is out of reach, and I did not shorten the list to meet it. The store of 200 GB was not run again. In the case above the hub takes 0.5 s, and the rest is a cold JVM that parses and prints.

## Short commands

| Change | Gain in `query` |
|---|---|
| Rewrite picocli's classes from Java 5 to Java 8, so that the start-up archive takes them | 0.62 to 0.56 s, as medians of six |
| Set up Jackson, OkHttp, Corretto and the native lock on other threads | Not timed alone |
| Only the quick compiler. Not adopted, since `query` also prints whole tables | 0.56 to 0.50 s, and a third less CPU |

The JVM takes 0.16 s to map the archive before `main`. `decide` then opens its outbox, waits for a TLS link to learn where its log ends, and only then reads. A running unit has none of that cost.

Text, JSON and GeoJSON of a million rows by command are the worst gap that is left: 30 s for JSON and 47 s for GeoJSON, against 15 s for GeoJSON over HTTP, in one run. For text, two fifths of the command's CPU is collection,
since a page's trees outlive the young generation. For 200,000 rows `-Xms512m` gave 8.4 s and 480 MB, in place of 11.9 s and 1.3 GB. It was not adopted, since the JVM would then refuse a smaller `-Xmx`.

## Hot keys and followers

A read of one key spent most of its time in seeks, and answers under 1 KiB were never kept, on the belief that making one was cheaper. A query that comes twice now has its answer kept for its frontier, and a plain key is read once.
Reading one idle key went from 1.3 ms of the hub's CPU to 0.24 ms, with the compilers. These are single runs of `600ec29f` on the quiet machine:

| What | Result |
|---|---|
| `busy-reads.json` with 3,000 queries a second at one hub, from second 15, at 20,000 records a second | Queries took 10 / 153 ms, and report-to-proof 149 / 302 ms |
| The same run as a whole, which starts those queries at a cold hub | **14% of reads failed.** Since the p99 from second 15 is finite, nearly all were in the first 15 s |
| 1,000 followers with a token each, at 20,000 records a second | All reports came, in 267 / 605 ms. The hub took 1.49 cores in place of 0.88, and saves were no slower |

## Tests

`ShortcutsTwinTest` holds each shortcut to the merge. Of eleven spoilt versions, its random logs caught eight. The other three needed a copy whose original is lost, and rows of an undisputed sheet that are cut off or denied.
The older twin tests had never drawn the last two in a series that was otherwise plain. Each now has a case of its own, and all eleven are caught.
