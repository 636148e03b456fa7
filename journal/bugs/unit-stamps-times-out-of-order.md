# Clients that set one key at the same moment may leave it in doubt

Status: not a bug

**Found by** the independent test of clients and connectors.

**How it shows.** Four clients of one unit each `set` one key to a different value at once, with no `time`. 7 to 19% of such keys get `hidden_report`, and `decide` is a no-go.

**Cause.** A record gets its time when its line is read, and its position when its whole request has been read and checked. Requests can pass each other between the two.

**Why it stays.** The doubt is true. The unit's last record is an earlier report than a different one, which it hides. If the hidden one were a closure, a go would be wrong. Any later `set` ends the doubt.

| Option | Why not |
|---|---|
| Stamp a record as it gets its position | A pipe or upload that takes ten minutes would then date its first lines ten minutes late. They would hide newer reports with no doubt, and pass `@age` |
| Ignore an inversion of under a second | It hides the closure in just this race |

The manual said that the default is "now". It now says when.
