# What other copies of a unit wrote

An import, an undo and a `carry` all act on request ids, and an id counts where it was first used. That may be in records
which this folder never had: those that a restore skipped, or another branch. The outbox showed the first kind until it was
trimmed, and never the second.

`data/other-copies` now holds one number, the position after the last such record. A unit raises it when it moves up, and when
a hub's welcome lists a tip that is not on its own log. Commands treat everything below it as out of sight, and read the log at
`--hub` if they need that part.

These were weighed on paper:

| Option | Why not |
|---|---|
| A flag, "has forked" | Every undo would need a hub for good, though a row above the other branch's end has no lower use but those that the book then knows |
| The tips themselves | Nothing needs their roots, and a hub's read gives them |
| A field in each segment's header | A fork is learned in the middle of a segment, perhaps with nothing more to write |
| Ask a hub before every undo | A unit must be able to correct a sheet with no link |

A welcome's tips are not signed. A lying hub can raise the number, and the unit then asks for `--hub` with no need. It can also
hide a branch, or raise the number so far that one read at a hub passes for a later restore's too.

A folder of 0.1 or 0.2 has no such file. It learns of a branch at its next welcome, and knows a hole while it keeps it.
