# With three branches, an undo brings back the wrong report

Status: fixed

**Found by** an independent test of the latest fixes, on real processes, at 8612e94f.

Kind: wrong (minor: the key is in doubt, though not contested). Nothing is trimmed.

**Promise.** `--undo` takes an import back; undo-loses-own-report-to-other-branch says that the winner is then right.

**How it shows.** A unit is restored twice from one backup, and writes offline each time. Branch 1 says `open on monday` at position 2. Branch 2 says
`closed on tuesday` at position 1, and imports a mistake. After `--undo --hub` at branch 3, the answer is `open on monday`, and Tuesday's is no candidate.

**Cause.** `RestoredReports.otherBranchesWords` takes all other branches for one log, by position. `OwnBranch.mayPart` is false there, since the outbox has a root at that position or ends before it.

**Control.** No Monday: `closed on tuesday` returns.

**Fix.** The guessing by position and time is gone. `Branches` hashes the records that the hub lists, and so knows exactly which
record each one follows. `RestoredReports` then asks one question of every branch: which report would be its last but for the rows?
Of those that stand nowhere, it says again the one that readers would prefer, unless its own branch has a later one.

Two more faults of the kind were found while this was designed:

- A row that had been said again on a shorter branch was listed before its original, so the undo of its own import missed it. Without
  that part of the fix, 2 of 40 seeds fail.
- A row that only the outbox had could take its request id from one at the hub, and was yet taken for the repeat.

A branch has one last word for a key. If imports hid different reports on two branches, the later returns, and
[the other is in doubt](undo-ends-contest-of-branches.md).

**Cost.** With `--hub`, each pass hashes the unit's log. An undo holds a small object for each report of its keys, not only the last.

**Test.** `UndoOnBranchesTest` plays reports, imports, undos and forking restores against "the latest report that was not taken back".
Of its 40 seeds, 11 fail without the fix. With it, 400 passed. It replaces `OwnBranchTest`, whose class is gone. The script exits with 0.
