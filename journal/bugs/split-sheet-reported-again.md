# A sheet that a carry has split is taken for a new report, and outlasts its undo

Status: fixed

**Found by** a test of `carry` with GeoJSON imports, declared losses and trimmed outboxes, on real processes.

**How it showed.** Three features were imported under `set` with no `--time`, and the cut-off fell after the first. At the new unit, the unchanged file was
imported again, which must change nothing. `--replaces` then left a dropped row standing, and `--undo` brought all three back. Each exited with 0, with no doubt.

**Cause.** The new unit copies an import's rows from its log into its book, but did so only from row 0 on. The copy of a split import was empty. With no row's
time to compare, the file passed for a later saving, and became a second import that nobody knew of.

**Fix.** The book gets whichever rows the log has. The check for a row that would hide a later report reads the same copy, and so now sees them too.

**What held.** Each of `add`, `set` and `log` was carried, imported again, replaced and undone: whole, split, after a declared loss, and from an outbox without its first
file. 44 of the 48 answers were right. The other four were this bug, which the split and the trimmed case both had. The format of the file played no part.

**Test.** `CarriedImportsTest.aSheetWithNoTimesIsNoNewReportForBeingSplit`, seen to fail without the fix.
