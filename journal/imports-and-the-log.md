# The log as the truth about imports

This describes 0.3. [The design of 0.4](sheets.md) replaced much of it.

## The problem

Nine bugs had one cause. `imports/` said where each import lay and what had replaced it, and `--undo`, `--replaces` and a
repeated import acted on that. A kill, a restore, rot or a moved outbox makes the book and the log differ, and every
such case exited with 0 and left a wrong value.

## Options

These were weighed on paper against the bugs' scripts. Only the last was built.

| Option | What it misses |
|---|---|
| Bind each entry to the log by root, and give the copy a checksum | It finds an entry that the log lacks, but not an import that the book lacks, which is what a restore gives. Entries of 0.2 have neither field |
| Append only if the log still ends where the entry says | Exact positions, but an app that appends all the time would starve a large import |
| Append the rows again before taking them back | Safe for a sum with no hub, since a repeat counts once. It cannot find the record ids of a `set` import's first use, nor an unknown correction |
| Refuse for good after a restore | Right, but with no way out |
| **Read the log at every import, and correct the book by it** | Chosen |

Request ids already name each row's import, so the outbox shows what was imported and taken back, also for 0.1 and 0.2.
`Imports` does that comparison, and `Withdrawal` makes its records from the log alone. The book is left with what the
log cannot give: paths, fingerprints, and copies that outlast the outbox for the checks against repeats.

## What the unit cannot see

`OwnHistory` says from which position it saw everything. Rows that the book knows and that may be missing are appended
again under their ids. Taking back needs more, and so does the first new import after a restore. Those ask for `--hub`.

We first meant to take back a trimmed import from its checked copy, with no hub. But a hole that a restore left is
trimmed away in the end too, and then the two cases look the same. So an import that has left the outbox, after 256 MiB
of later records, needs `--hub` to be corrected. That is the cost, along with reading the outbox at every import.

## Wrong guesses

The independent test of this design found ten bugs in twenty minutes, and our own seeded test had passed.

- We held that a plain import never needs to see into a hole, since a repeat counts once. But a correction has another id
  than its rows alone, and an undo in the hole cancels rows that are sent again. Four bugs came of that. The seeded test
  missed them because it never imported the same rows twice.
- We made a `set` sheet with unchanged rows the twin of the one before, so that one undo took back both. That suits a copy
  of a file, and voids yesterday's true report. Dropping it removed code.
- We deleted from the book a correction that the outbox lacked. An outbox that has just been moved aside lacks everything.

## Evidence

`ImportHistoryTest` plays six seeds of 24 steps (imports, corrections, undos, appends, kills, restores and lost books) on
real hubs against a list of the reports that stand. It also runs earlier commands again, which must change nothing. `-Dseeds=N`
gives more, and seeds 7 to 126 passed once.

The bugs' scripts failed on f41f734; the new tests were not run there.
