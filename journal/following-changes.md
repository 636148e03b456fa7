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

A unit could grind two branches with one tag. That hides only its own records, and only from followers.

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
