# A unit never sends again a record that its hub has given up

Status: fixed

**Found by** a review of 0.5.0, with the script `given-up-record-is-never-sent-again`.

**How it showed.** An unsaved closure rotted at the only hub that had it, and the hub gave it up. The unit, on the same link, called it accepted and asked for receipts for ever.

**Cause.** A unit sends nothing twice on one link, and a hub asked for a head's missing records only after a forced change.

**Fix.** A session remembers how much of the log the hub has said that it holds. If the unit asks about a head within that, and the hub lacks it, the hub asks for the records. Asking for every unknown head would have had units send saved records that peers can give.

**Cost.** None.

**Test.** `StandingTest.theirUnitSendsThemAgainOnTheSameLink`. It first passed without the fix, since the simulated unit dialled again after 16 s, so it now allows 10 s of simulated time.
