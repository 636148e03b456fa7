# An undo ends a contest between a unit's branches

Status: fixed

Kind: Wrong. **Found by** running the limit of [undo-mixes-two-other-branches](undo-mixes-two-other-branches.md) on real processes.

**How it showed.** One copy of a unit closes R1 and imports a mistake. Another opens R1 later, and undoes the import. `R1:=open` was a go. With no import, R1 is contested.

**Cause.** An undo can write only to its own branch, which has room for one last word. The other report stays behind a withdrawn row, and was in doubt only if it was the newer.

**Fix.** Such a report is a `hidden_report` whatever its time, if no branch has gone past it and its unit's candidates say something else. The later report still wins.

**A wrong turn.** As first written, a `resolve` could itself raise this doubt, by superseding a candidate that had agreed with the report. A later candidate that supersedes anything now speaks for it.

**Cost.** Such a key is a no-go until it is resolved, as it would be with no import. Like every `hidden_report`, it is found for a read of one key.

**Test.** `UndoOnBranchesTest` now also demands that rival reports show, that a key with one report is in no doubt, and that one resolution ends every doubt. Without the fix 6 of its 40 seeds fail.
`DoubtRulesTest.aReportThatNoLongerContestsAnotherBranchIsInDoubt` failed too. On real processes the case is a no-go, and a go after `resolve`.
