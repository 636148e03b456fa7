# `flush` exits with 0 before a restored unit has moved up

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** Too few hubs could sign for the log's end, and the next append forked.

**Cause.** The wait for the move gave up after 10 s, and its result was dropped.

**Fix.** A unit that knows of a longer log is not settled. See [what `flush` waits for](../settling-a-unit.md).

**Test.** `RestoreTest.itIsNotSettledWhileItCannotMoveUp`. It fails without the fix. The script exits with
0.

**Cost.** `flush` needs a current hub, and waits for a round of inventories even with nothing to send. Units and
hubs have two new messages.
