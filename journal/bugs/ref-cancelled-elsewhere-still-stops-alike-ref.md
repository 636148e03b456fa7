# A ref that the office had cancelled still stopped one like it

Status: fixed

**Found by** a tester's script, `ref-cancelled-elsewhere-still-stops-alike-ref`.

**How it showed.** A dispatcher took under `TRUCK-8`, and the office cancelled that. The stock was back, but the dispatcher's `TRUCK-08` was refused as a retry.

**Cause.** The check for retries read only the unit's own outbox.

**Fix.** Before it refuses, it asks the hub whether that decision has been cancelled, as the desk does before it replays a go. With no answer it still refuses.

**What it cost.** One more read, only for a take that would have been refused.

**Test.** `RefsTest.norDoesItAtItsOwnUnitOnceAHubShowsThatAnotherHasCancelledIt`.
