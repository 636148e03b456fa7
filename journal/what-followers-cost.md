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

Only the last was built. It has three parts.

**Outlines.** For each block of 128 records the hub keeps their kinds and keys, and those of what they supersede, packed at about 25 bytes a record. The first follower
to reach a record reads it. A scan then reads only records that bear on its filter. Outlines are found by a branch's roots, so damage and renumbering cannot mislead them.

**One watch.** A scan still costs some hashes for each of 900 logs, so 1,000 streams cannot each poll. One thread looks at each new proof, ten times a second, and wakes the
streams whose kind and key have news. It only decides when a page is read. If it overlooks something, the page of the next heartbeat has it. The streams use the watch's proof,
because each read keeps the common proof a millisecond longer, so 1,000 of them would have held it for a second. The watch makes that proof the common one before it wakes anyone,
or a follower that queries a key after a `set` could be shown the older value.

**Shared pages.** Each follower had its own salt, so no two cursors were ever equal. One salt for the hub would be known to any unit with a token, which could then
[grind a tag](bugs/j48-ground-cursor-tag.md). Now the salt is the token's. Followers of one token and filter reach the same cursor, and each page is made once. Only its label is signed for each.

## Slow pages

A follower whose last page took over 100 ms goes in a second line. A page that turns out slow in the quick line lets others pass after 100 ms, up to three at once.
A line for each kind was simpler, but would have left the followers of rice behind those of water.

## Records of version 2

A follower adds up what is counted, and a count, a sheet or a name changes a sum in other ways. The scan sets `roster_changed` for a count, a copy, a sheet of the kind, and
whatever supersedes one of those or a named record. The index adds names that are shared, and additions that a count takes in. Setting it for every named record would have been
safe, but waybills are ordinary work. `FollowerModelTest` holds a follower that does what the manual says to a query, now on such records too. Its first failure was a sum with only void
rows, which a query gives as 0 and the follower did not show at all. The manual now says so.

## Measured
