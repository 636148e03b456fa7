# A restored unit makes followers read the whole answer at every page

Status: fixed

Found by `FollowerModelTest`, whose last check is that most pages need no new answer. It failed on the fix of
feed-counts-retry-twice: 2,596 new answers against 2,478 pages compared, in 40 seeds.

**How it showed.** Of two records with one request id the lower counts, so a record on a short branch can
displace one that was listed from a longer branch. The scan set `roster_changed` for *every* record with an id
below the end of another branch. A unit that was restored 10,000 records back would have cost each follower a
whole answer for each of its next 10,000 records.

**Wrong guess.** I first blamed the rule for superseded records that this hub lacks, which had come last.
Narrowing it to cursors with a branch that the hub lacks is right, and is kept, but spared 3 answers of 2,596.

**Fix.** The scan hands such ids to the index, which already keeps each branch's first use of an id. Only an id
that two branches use sets the flag. That gave 2,048 new answers against 2,879 pages. The rest come from the
model's density: a quarter of its records supersede others, and three of its four units fork.

**Test.** `FollowerModelTest`, unchanged but for asking the index as the hub does.
