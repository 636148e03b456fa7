# A successor's first import of an edited sheet reopens a resolved road

Status: fixed

**Found by** an independent test of imports, once, as a lead.

**How it showed.** A unit imported a `set` sheet with no times, and then resolved R12 as closed. It moved to a new key with a cut-off between the two, so only the resolution was carried.
The successor imported the edited sheet with `--older skip` and no `--hub`. R12 read open, with no doubt.

**Cause.** The successor knew no earlier version, so it took every row for news.

**Fix.** Until it has once read the old logs at a hub, a successor takes a file that is new to it for one whose earlier rows it cannot read. A row that differs from one of its own reports is then refused, with "cannot tell".
To ask for `--hub` at every successor's first import would stop work that hides nothing.

**Test.** `ImportedReportsTest.aSuccessorAsksOnceBeforeARowReplacesAReport`.

**Cost.** Such a successor needs `--hub` once, or `--older keep`.
