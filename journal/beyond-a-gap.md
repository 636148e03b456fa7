# Accepting records beyond a gap

**Problem.** Five of twelve hubs save records during a partition, four of them are destroyed, and their units move to
the other side. No hub there has those units' earlier records. Promise 5 says that the later ones are accepted all the
same. On real processes three busy units had nothing accepted for the last 34 s of the partition, and one had not
saved its records 105 s after the heal.

There were five causes. The first four each have a test in `GapTest`, and the figures are from those.

| Cause | Before | After |
|---|---|---|
| Runs beyond a gap were notes, which live in memory. One unit could have a third of 64 MiB | 1,105 of 1,603 records of 20 kB accepted | All |
| A hub's welcome named only what had joined the log. A unit that cannot save changes hubs often, and began again from its saved size each time | 1,050 records sent to get 100 accepted | 100 |
| A unit with nothing saved was held to a batch a second while hubs or links were busy | 37 of 303 in 20 s | All |
| Its backlog was paced like one that could be saved | 359 of 603 in 8 s | All |
| The hub asked for a fill every 5 s, up to the newest run, and each request sent the unit back to the start | Found by reading | |

They were mended together, so the scenario does not show what each gained by itself. One run each, without samples,
on a busy machine:

| | Before | After |
|---|---|---|
| Violations | 4 | 0 |
| Records saved by the end, of 141,103 | 134,126 | All |
| Wire bytes for each byte of payload | 2.83 | 1.20 |
| Most memory at a hub, MB | 732 | 464 |

## Where the runs wait

| Option | Verdict |
|---|---|
| A larger bound in memory | Only moves the fault |
| A file for each stretch, deleted when it joins | Gives the space back, but needs a sync for each unit at each commit, outside the store's one order of writes |
| A made-up log in the store | Rot in it would mark the hub as damaged, and withdraw its claims |
| A new kind of write | Needs version 2 of the segments |
| **Notes with no name, which are never loaded** | No new version, and the same commit as all else |

A list of places in memory would still grow by about 16 bytes a run, for as long as a partition lasts. So the runs
are leaves of binary trees on disk, and only the roots are kept: 2,000 runs take under 1 kB. That costs about one more small
write for each run. The space is never given back, so such a record is on disk twice, as it was before.

When the gap closes, 1 MiB joins the log after each sync. All at once would stop the event loop for as long as the
partition was deep.

A unit gets 16 stretches. It starts one only at its saved size, so an older stretch that ends before that is held
elsewhere, and may give way. Checking whether a resent run lies inside a stretch would let a 200-byte message cause a
1 MiB read. Such a run starts a stretch of its own instead, and that may give way too.

## When the limits are lifted

Lifting them for any unit with nothing saved would also lift them in an overload, where the queue belongs in the
outbox. Lifting them for any run beyond a gap would let units flood the cluster through a hub that is merely catching up,
whose peers save those runs at once. So it takes both: a gap, and a second with nothing saved. What the unit then sends
over its share is not pushed, as peers could only park it. They pull it once it has joined the log.

**Wrong guesses.** Two tests still failed after the fix, at 57 records a second, and we looked for another limit in
the send window. It was the simulated store, which syncs each record of that size by itself. Two of the first tests
also passed before the fix, and were replaced by ones that count what is sent, and that start with a backlog at a gap.
