# With three branches, an undo brings back the wrong report

Status: open

**Found by** an independent test of the latest fixes, on real processes, at 8612e94f.

Kind: wrong (minor: the key is in doubt, though not contested). Nothing is trimmed.

**Promise.** `--undo` takes an import back; undo-loses-own-report-to-other-branch says that the winner is then right.

**How it shows.** A unit is restored twice from one backup, and writes offline each time. Branch 1 says `open on monday` at position 2. Branch 2 says
`closed on tuesday` at position 1, and imports a mistake. After `--undo --hub` at branch 3, the answer is `open on monday`, and Tuesday's is no candidate.

**Cause.** `RestoredReports.otherBranchesWords` takes all other branches for one log, by position. `OwnBranch.mayPart` is false there, since the outbox has a root at that position or ends before it.

**Control.** No Monday: `closed on tuesday` returns.

**Where it stands.** No fix has been tried.

**Test.** None yet.
