# Reads that do not grow with a key's history

**Problem.** In 0.3 a value was one fold and a short tail, but every other question fell back to reading the whole series: a hidden
report, the newest report, a corrected sum, a fork whose last records lose their ids. One of those kept an object for each record,
and [two reads killed a hub](bugs/late-report-on-hot-key-kills-hub.md). Record version 2 makes it worse. Whether a record counts now
depends on names, copies, sheets and counts, all of which depend on the frontier, and the index must still give the merge's bytes.

## Options

Only the last was built. The others were worked through on paper against the rules.

| Option | Why not |
|---|---|
| Take the losers back out of the fold, as 0.3 did for ids | It reads every loser at each read, and a ledger at two units is half losers |
| Write a negative posting when a record loses | It holds only at frontiers that have both records, and three holders of one name need inclusion and exclusion. It also cannot find "the last that counts" |
| Keep the answer at the newest frontier, and correct it by the difference | A revocation, an undo or a count makes the difference as long as the history, and each cause of doubt needs its own correction |
| **Judge single records exactly, and sum the rest in a tree** | Chosen. The rules are one plain predicate, and speed comes from not calling it |

The rules of counts and doubt changed several times while this was built. Each change was a few lines in one predicate, which
the second and third options could not have offered.

## The design

1. A posting has **traits** that hold at every frontier (take, count, copy, named), and the number of its **batch**: a part of a
   sheet, or an old import. Both share the byte that said "repeat", so a plain posting is no longer.
2. A record that another bears on is **marked** when the second of them is indexed. The status of any other follows from its traits and batch.
3. With each listing, a series gets a leaf in a binary tree of **subtotals**: for each strand, set of traits and batch, the count, the
   sum, and the range of positions and of times. Nodes are written once, and never changed.
4. Each question is a **selection**. Of a subtotal it says "all", "none" or "look closer", and it judges only marked records. A count's
   covers are a position, an undone sheet is a batch, and "dated before the count" is a range of times. So each costs the depth of the tree.
5. What a selection made of a stretch with marks is **kept**, with the ranges of positions that it looked at and the conditions that it
   tested. It is used again if the frontier has the same of those, and no new record has touched one.
6. A thread reads the series with many marks ahead of any reader. A reader who still has much to judge lends out its turn, and goes on in
   slices, one such reader at a time.

A plain key still takes the fold, and the doubts of a plain sum read no posting at all.

## What it costs

`IndexBench`, 0.3 and this in turn, as the process's CPU time on a shared 32-core machine at a load of 100 to 250. The noise is
larger than the difference for plain records, and one pair of runs is much worse than the others.

| | 0.3 | Now |
|---|---|---|
| Plain records, 3 million: µs each | 4.69, 4.62, 2.63 | 4.41, 4.21, 5.59 |
| Bytes on disk each | 37, 40, 40 | 39, 39, 39 |
| One key's value, p50 in ms | 0.53, 0.50, 0.34 | 0.56, 0.58, 0.42 |
| An id on every record, 2 million: µs each | 15.8, 15.8, 15.1 | 19.5, 18.5, 22.2 |

A plain record pays for its share of the tree, and one more write to its series' slot in memory. By the format that is about 5 bytes
for a record of a key with 900 writers, and nothing for a key with too few records for a listing. An `add` with an id pays a second
look-up, since one id at two units is now a doubt. A name costs the same.

| The hottest sum, 900 writers, with counts (`--counts`), CPU ms | Sum | Doubts | Newest report |
|---|---|---|---|
| First version, with rival counts, 3 million records | 35 | 213 | 15 |
| The same at 12 million | 39 | 160 | 16 |
| Cheap stretches not kept, and no rival counts, 2 million | 15 | 23 | 10 |

The last row changed two things at once, and most of the fall in doubts is from the rivals. So a counted hot key costs
about ten times a plain one, whatever its length. Half of that is decoding the postings since the last leaf. Not tried: the
difference of two folds for strands with no marks.

In a real hub with four cores, 100,000 names at two units took 6.7 s to read at once after they arrived, and 6.4 s at once
after a restart, on the same busy machine. Both include about 1.4 s for a fresh proof, and later reads took no more than that.

With 700,000 names at two units those reads took 78 and 45 s at a load of 170. Noting at indexing whether two holders of a name differ
at all saves one of the two passes. They then took 36 and 20 s, but the load had fallen to about 50, so the gain is not known apart.

## What went wrong

- **A fold's newest report had its last one's traits.** A fold keeps two postings of a `set`. At an older frontier the first passed for
  the last, and a void row counted. The twin test found it at its fifth seed.
- **Names were first a range of keys.** Finding a name's holders took several seeks, in no order, and a first read of 600,000 records had
  not ended after 100 s. Up to four holders now lie in one value.
- **Small verdicts pushed out large ones.** With one cache, a first pass for doubts evicted the root that the sum had left, so each read
  began again. Sizes now have a cache each.
- **One range for each unit was too coarse.** If all records have one name, each depends on the first, and so seemed to depend on all
  between. The judged records now have a range of their own.
- **Touches were too coarse.** A log had 512 parts, so one correction had a 512th of the history judged again. The latest 128 are now exact.
- **Verdicts were kept for one roster.** Any enrolment threw them all away. What they need of the roster is now a condition.
- **Holders moved under a reader.** [A look-up and a cursor saw different moments](bugs/name-lost-its-holders-during-a-read.md).
- **The twin missed a rule.** A count takes in a record if it covered any copy of it, even an excluded one. No seed had that, and reading
  the two side by side found it. The generator now has short logs too, where one covered record does not hide another, and
  at once [found a fault in the feed](bugs/covered-entry-completed-unseen.md).

## What still grows

- The first judging of marked records, which is in proportion to their number. Verdicts are not stored, so a restart repeats it, and a new
  count repeats it for the marked records beyond its covers. Storing them would need the touches on disk too.
- The subtotals of a key have a row for each batch, so a read grows with the number of imports that ever wrote that key.
- Records that are dated over an hour ahead, and mixed with others, are sorted out again once in 70 minutes for the newest report.
- A chain of 0.3's restatements is followed once in each read. Superseders of one record that all fail a test are each looked at.

## Checks

`SecondVersionTwinTest` asks the same questions again as records arrive, so that a stale verdict shows, and demands that every cause of
doubt comes up. The suite runs 120 seeds, and 400 others passed once. `BoundedReadsTest` counts what ten kinds of read take from the store and the replica, for 26 histories at two lengths.
