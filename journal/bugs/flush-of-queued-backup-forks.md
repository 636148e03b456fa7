# `flush` of a backup with a queued record stops short of the end

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** It exited with 0 as soon as the backup's own records had receipts.

**Cause.** It waited for the move up only if nothing was unsaved, and never through a running `muster unit`.

**Fix.** It always waits until the unit is settled, whoever has it open. See [what `flush` waits
for](../settling-a-unit.md).

**Test.** `RestoreTest.itIsSettledOnlyAtTheEndOfItsSavedLog`. It fails without the fix. The script exits
with 0.

**Cost.** `flush` needs a current hub, and waits for a round of inventories even with nothing to send. Units and
hubs have two new messages.
