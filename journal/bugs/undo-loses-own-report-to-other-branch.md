# An undo at a forked unit takes the other branch's report for the unit's last

Status: fixed

Kind: Wrong. Found as a lead by the independent test of the fixes to units and imports at 7272d48.

**How it showed.** In a test on real hubs: the abandoned branch says `monday`, and the live one says `tuesday` at a lower
position and then imports a mistake. After `--undo --hub` the answer was `monday`.

**Cause.** A hub lists all branches by position, and `RestoredReports` took that for one log.

**Fix.** `OwnBranch` tells them apart by the roots in the outbox, and each side keeps its own last word. If the import hid one
on each, the later is said again, since only one branch can be written to. Where the outbox has been trimmed, time decides between
records from the fork on, as it does between branches for readers. The winner is then right unless the unit's clock went back,
but a key that was contested between the branches may no longer be.

**Since then** [the branches are rebuilt exactly](undo-mixes-two-other-branches.md), and `OwnBranch` is gone. A key that is no longer contested
[is in doubt](undo-ends-contest-of-branches.md).

**Test.** `ImportHistoryTest.anUndoAtAUnitThatForkedTakesBackTheRowsOfBothBranches`, seen to fail without the fix.
