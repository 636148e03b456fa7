# `flush` exits with 0 although it reached no hub

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** After a forced change the operator believed that the unit had given back its records.

**Cause.** The result of the wait for a hub was dropped, and that wait was 5 s whatever `--wait` said.

**Fix.** `flush` waits all of `--wait` for the unit to be settled, and otherwise exits with 3 and the reason.
See [what `flush` waits for](../settling-a-unit.md).

**Test.** `WriteCommandsTest.aFlushThatReachesNoHubIsNotDone` and `RestoreTest.silenceSettlesNothing`. It fails
without the fix. The script exits with 0.

**Cost.** `flush` needs a current hub, and waits for a round of inventories even with nothing to send. Units and
hubs have two new messages.
