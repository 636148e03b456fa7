# Following changes

A dashboard could only read a whole kind again: 112 MB to find 1,792 new casualties among 300,000.
Hubs receive records in different orders, so no hub's sequence number can be a cursor that works at another.

| Cursor | Verdict |
|---|---|
| A hub's own arrival number | Repeats or skips records at another hub, or after a rebuild |
| A time | It is the unit's clock, and a backlog arrives days late |
| A state root | Only the hub that made it knows its frontier, and not for long |
| The frontier | Exact, but 37 kB at 900 units, too long for a URL |
| Sizes, and one hash of all roots | Small, but after a mismatch nobody can tell which log forked |
| **Each branch's size, and four bytes of its root** | Chosen: about 7 bytes a unit |

A unit could grind two branches with one tag. That hid its own records from followers, until
[tags got a salt](bugs/j48-ground-cursor-tag.md).

A page moves the cursor through as much as it has read, so paging needs no state and no kept proof.
Pages start at the log after the last one read, or a busy unit would starve those after it.

A hub that lacks a prefix of the cursor cannot find where its branch parts from it. Guessing "the same
branch" skips records after a fork, and guessing "another" repeats the whole log. It holds the log back,
and says `provisional`. A seeded test follows forked logs through hubs that hold random parts of them.

Changes are records, and not merged values. A hot sum has 900 parts, so sending its value for each
change would cost far more than the change. The scan reads new records of every kind, even for a follower of
one. An index by kind and arrival would spare that, at a cost to every write on every hub, dashboards or not.

Contested keys did need the index. Series sort by kind, key and only then op, so finding the `set`
values of a kind meant passing millions of `log` keys. Each epoch now also writes an empty mark for each `set` series in it.

## At 30 million records

`large-store` on a quiet machine: one run before (e1f97ef) and three after (2c443af), p50 in ms.

| | Before | After |
|---|---|---|
| Every contested key, the first time | 10,319 | 1,987 to 2,252 |
| The last 2,000 changes | 60 | 15 to 18 |
| Half a second's changes of a kind | 58 | 15 to 23, with 2.5 times the rows |
| One prefix of 300,000 changes | 585 | 431 to 465 |
| A warm key at a past frontier | 44 | 1.4 to 1.6 |
| An ingest of 400 records, until synced | 66 | 24 |

**Contested keys.** I expected the index to be the cost. All 10,000 `set` keys were contested, with 118 candidates
each, so the command printed 1.2 million lines. The index took 1.2 s of CPU, the hub's JSON 1.2 s, and the command over 7 s.

| Option | Verdict |
|---|---|
| Render and print faster | The list is still 35 MB, and nobody reads it |
| Keys alone | A dispatcher cannot see what the dispute is |
| Two values, and the ids of the rest | Ids are most of the bytes |
| **The winner, and the newest report that differs** | Chosen. 1 MB, and the row needs no new encoding |
| A stored mark of which keys are contested | That depends on the frontier |

Gathering a value's candidates in order, with contents parsed last, then took the hub's CPU for the list from
a median of 1.5 s to 1.1 (14 warm requests each, on a crowded machine). My first try at timing that
showed 60 ms for both, because a repeated question is answered from a cache. What is left is mostly reading
each key's chunks since its last fold.

**Forty milliseconds on every POST.** Reading records of all kinds was the suspect for slow changes, but the
profile had too little CPU to explain them. Every slow row had a request body, a cursor or a frontier, and was 43 ms
slower than its like. The API's client had moved to OkHttp, which leaves Nagle's algorithm on.

With that gone, following one kind takes about 18 ms for each half second near peak, three quarters of the
hub's part being reads of records. A byte of each record's kind in the index would spare up to four fifths of those. It
was not built, since every hub would pay for it on every write.

In these runs an ingest took 24 ms, against 16 at b13c662, and the hub 60 to 95 µs a record, against 38. The
hub had just been started, so the two are not alike, and I did not find the cause. Heads are checked on the node's thread, and were two thirds of its work.
