# Making questions quick

**Problem.** Asking the index about every key costs 60 to 130 µs a row. The targets are 50 ms for a selective question in 50 million records,
and a million rows counted in a second. The write path has no CPU to give.

| Option | Verdict |
|---|---|
| Ask the index about each key | Built first, and still used for a few keys and on a full disk |
| Index fields as records arrive | Not built. Parsing alone is over 1 µs a record, beside the index's 4.2 |
| Keep merged rows for one frontier | Not built. Making them costs what the first option does, and a record of any kind can change one |
| Columns of what is true at every frontier, made off the write path | Chosen. A row that nothing bears on is judged by its position and batch, and any other by the index |

While no table exists, the index's thread pays one lock for each run. With one, it looks up each record's kind, and copies its key and position if that kind has a table. I did not time either.
Making a row of seven fields costs 8 to 11 µs on a thread of low priority, and about 100 bytes by arithmetic. A busy hub pays that only for kinds that were asked about in the last hour.

## Results

`muster time-questions` on 32 quiet cores, one run of each column. Milliseconds over HTTP with the client's parsing, as the median of seven.
SQLite 3.40 has the same JSON rows with no index, and its best of three includes its start. The first six answers are checked against it.

| Records; casualties | 1.3 million; 100,000, no columns | The same with columns | 50 million; 1 million | SQLite; 1 million |
|---|---|---|---|---|
| Count by two fields | 5,769 | 43 | 176 | 2,062 |
| The last hour (449 rows at full size) | 12,366 | 15 | 33 | 85 |
| Closed roads nearby, of 16,000 | 2,020 | 27 | 22 | 22 |
| Old casualties nearby | 13,347 | 14 | 58 | 716 |
| One phone number | | 43 | 249 | 737 |
| Sum of distinct amounts | | 39 | 305 | 2,454 |
| 3,000 contested roads, whole | | 195 | 214 | |
| Contested keys of 900 units (10,000 at full size) | | 219 | 628 | |
| The count, first asked after a start | | 1,948 | 10,749 | |

**Missed.** Every contested key in 100 ms; the first such question at full size took 53 s, to make its table. A filter with no time still scans a column of its kind, so it
costs what the kind does. The first question after a start is slower than SQLite, since tables are not kept. Mapped columns took resident memory to 1.9 GB at most.

With four readers counting without a pause at 20,000 records a second, the p99 of a write was 31.5, 33.2 and 31.6 ms, against 27.7, 31.0, 28.0 and 27.8 in between: 12% more.
That of a fresh read was 8% more. This is one hub with cores to spare, and not the peak scenario.

## What each change gave

These are from a busy machine, with a million rows.

- I first laid rows out in key order, with one cache of recent values for all columns. Unique names flushed it, so each district had hundreds of cells, all far apart. Rows in the
  order of the logs, a dictionary for each column, and no test of the key for a whole kind together took the count from 808 ms of CPU to 216, and a sum from 1,175 to 306.
- Preparing a comparison once took the phone number from about 4 s to 0.6.
- Keeping the two sides of each contested key took that list from 449 ms of CPU to 194. Finding their records in the logs' trees had been a third of it.
- Reading a page's records side by side took a page from disk from 291, 191 and 228 ms to 158, 107 and 82. It was not run at 200 GB, where the 1.7 s was seen.

## Not done

Sums, and `set` keys with a superseded report or with several from phones, are still judged one by one. A kind that is mostly such keys counts many times more slowly.
The figures above are from before the columns got [checksums](bugs/rotten-column-gives-a-wrong-count.md).
Tables have since been kept over a restart. [The large store](large-store.md#the-full-200-gb-for-release-04) has the later runs.
