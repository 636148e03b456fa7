# Reading and then writing at one unit

Six scripts got a wrong go or a wrong resolution because the read left out what the unit itself had written.
`OwnKnowledge` now holds one rule for `decide` and `resolve`.

**Before the read** it opens the unit, and notes where the log ends. The read must hold the saved records, and
each queued one that bears on the keys: one under such a key or a look-alike, or one that supersedes anything.
It must hold them on the unit's own branch, by root.

Demanding the whole outbox would be simpler. But each decision is itself queued, so a dispatcher that can read
and not write would get one go and then none.

**The append** happens only if the log still ends there. If it has moved, the new records are looked at. One
that bears on the keys means another read, and any other means another try of the append.

Both loops have a bound, since a unit may write all the time. After three reads a report that came during the
last counts as later than the decision, and only a take still forces another. `resolve` refuses at that point.
After eight conditional appends the next is unconditional: an append that a killed command left under way named
an earlier end, so it has either been seen or can no longer succeed. What is left is a command that is killed
during that unconditional append, before `muster unit` has begun to write it.

Holding the unit's lock for appends through the whole read would need no loop, but would stop every report for
seconds. It was not tried.

`DispatchModelTest` plays seeded reports, takes, double imports, undos, resolutions and restores at three units
and real hubs. Each verdict must be the one that a plain model gives, so a needless no-go fails it too. Its
commands run one at a time, and it makes no forks.
