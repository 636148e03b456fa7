# What followers cost

At 20,000 records a second, 800 followers of a quiet kind fell ever further behind. Each read every new record twice a second, which asks for 16 million
record reads a second of one thread. The aim: 1,000 such followers each get a report within 1 s, and the writes do not notice.

## Options

| Option | Outcome |
|---|---|
| An index by kind and arrival | A cost to every write at every hub, with or without dashboards. It does not help a follower of one key of a busy kind |
| Rounds: scan once, and hand the result to all who are in step | Cheap while nothing happens. After a fork or a change of the roster all followers fall back to their own scans at once, which is the old collapse. The rules for forks would be written twice |
| Keep the recent records in memory | Saves the disk, but each follower still walks them, and half a minute is 400 MB |
| **Outline each record once, and let every scan pass records by their outlines** | Chosen. One scan serves streams, polls and old cursors alike |

Only the last was built. It has four parts.

**Outlines.** For each block of 128 records the hub keeps their kinds and keys, and those of what they supersede, packed at about 25 bytes a record. The first follower
to reach a record reads it. A scan then reads only records that bear on its filter. Outlines are found by a branch's roots, so damage and renumbering cannot mislead them.

**One watch.** A scan still costs some hashes for each of 900 logs, so 1,000 streams cannot each poll. One thread looks at each new proof, ten times a second, and wakes the
streams whose kind and key have news. The streams use the watch's proof,
because each read keeps the common proof a millisecond longer, so 1,000 of them would have held it for a second. The watch makes that proof the common one before it wakes anyone,
or a follower that queries a key after a `set` could be shown the older value.

**Shared pages.** Each follower had its own salt, so no two cursors were ever equal. One salt for the hub would be known to any unit with a token, which could then
[grind a tag](bugs/j48-ground-cursor-tag.md). Now the salt is the token's. Followers of one token and filter reach the same cursor, and each page is made once. Only its label is signed for each.

**Only the logs with news.** I thought that these three were enough, and with one token they were. With a token for each follower nothing was shared, and each page still passed
over 900 growing logs. On a busy machine only 2,546 of 20,000 reports arrived, after 27 s, and the scan was 43% of the hub's samples. So the watch also notes, for each kind, which logs last had news of it.
A stream scans just those, with the same `ChangeScan` on a part of the frontier, and tokens share that page. Only the cursor is made for each token. Any log that has not simply grown
counts as news for all. This makes the watch matter to what a page holds, so `NewsModelTest` compares such pages with whole scans.

## Slow pages

A follower whose last page took over 100 ms goes in a second line. A page that turns out slow in the quick line lets others pass after 100 ms, up to three at once.
A line for each kind was simpler, but would have left the followers of rice behind those of water.

## Records of version 2

A follower adds up what is counted, and a count, a sheet or a name changes a sum in other ways. The scan sets `roster_changed` for a count, a copy, a sheet of the kind, and
whatever supersedes one of those or a named record. The index adds names that are shared, and additions that a count takes in. Setting it for every named record would have been
safe, but waybills are ordinary work. `FollowerModelTest` holds a follower that does what the manual says to a query, now on such records too. Its first failure was a sum with only void
rows, which a query gives as 0 and the follower did not show at all. The manual now says so.

## Measured

`bench/followers/Followers.java`: three hubs that each see four cores, 900 units, 20,000 records of 600 bytes a second, and 1,000 streams at one hub. A report is timed from before its unit
writes it. Runs alternated on one machine with 32 cores of an AMD EPYC, for 12 s each without and then with followers.

| Build, tokens | Reports that came | Report p50, worst (ms) | Save p50, p99 without (ms) | With | Hub's cores without, with |
|---|---|---|---|---|---|
| 0.3, 1,000 | 0 of 12,000 | | 27, 125 | 25, 64 | 1.08, 2.14 |
| 0.3, 1,000 | 0 of 12,000 | | 22, 91 | 26, 149 | 0.98, 2.10 |
| 44d51821, 1,000 | All | 691, 1,209 | 20, 41 | 23, 101 | 0.95, 1.94 |
| 44d51821, 1,000 | All | 601, 1,178 | 17, 30 | 19, 38 | 0.79, 1.57 |

The first run of each build is left out: the host starved it, saves took 14 s with no followers, and it ran out of time. Only the last row had its cores to itself.
Half of what a follower still cost was its cursor, with a hash for each log, so that now allocates less.

A second series, on a host that again withheld CPU time, finished one run of three for each case:

| Build, tokens | Reports that came | Report p50, worst (ms) | Save p50, p99 without (ms) | With | Hub's cores without, with |
|---|---|---|---|---|---|
| 3fd63ed8 before its rebase, 1,000 | All | 665, 1,174 | 22, 46 | 22, 83 | 1.00, 1.89 |
| 44d51821, 1 | All | 1,009, 1,423 | 22, 86 | 1,222, 2,093 | 1.04, 1.57 |

The leaner cursor gained nothing that these runs show. In the last row the saves themselves took over a second. The run waited 330 CPU seconds for its host, which may be why,
but I have no clean run with one token to show that. An earlier build with one token, on a busy machine, gave 449 and 954 ms, with saves at a p50 of 24 ms without followers and 27 with.

**The aim is missed narrowly.** With a token each, the last report takes about 1.2 s, and the p99 of saves rises by 8 to 60 ms. What is left is a cursor of 8 kB and a signature for each follower, made in one turn.
