# `flush` takes a stale hub's word for the end of the log

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** `flush` exited with 0 at a hub that had been down, and the next append forked.

**Cause.** A welcome says what a hub holds, and not whether it is current.

**Fix.** The unit sends an inquiry, which a hub answers only once it is current as of that message. The unit
leaves a hub that does not answer. See [what `flush` waits for](../settling-a-unit.md).

**Test.** `RestoreTest.aHubThatIsBehindSettlesNothingAndIsLeftForACurrentOne`. It fails without the fix.
The script exits with 0.

**Cost.** `flush` needs a current hub, and waits for a round of inventories even with nothing to send. Units and
hubs have two new messages.
