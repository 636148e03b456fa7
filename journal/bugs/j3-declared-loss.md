# Reads are `complete` after a declared loss, and give a go

Status: not a bug

**Found by** the project's own guarantees.

A loss is declared when more than `f` hubs are gone for good, or when the authority itself undoes hubs or a unit. Records that only those
held cannot be had by any design. The choice is between a cluster that never answers again and one that goes on and says so. Only
the authority can make it, with `--force`, and every later proof, answer, status and decision carries the mark. To refuse a go on such a read would stop
dispatch for good, since the mark never goes.

What can be kept is kept. The change names the records to expect, [those of every survivor in reach](forced-change-at-hub-that-is-behind.md),
and hubs fetch from retired ones. `resolve-fork` signs an undone enrolment again wherever the unit keeps its id.
`RetirementTest` covers both the loss and its limits.
