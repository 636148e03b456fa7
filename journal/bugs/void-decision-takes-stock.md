# A decision that got a 503 stands, and takes its stock

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** `muster unit` was stopped while it synced the decision.

**Cause.** The wait for the sync failed when the unit closed, and the close then synced the records.

**Fix.** A close fails the appends that have not ended, and syncs those that have, which then return as usual.
Only a failed sync leaves a doubt. That is `AppendInDoubtException`, and a 500 and not a 503.

**Test.** `WriteCommandsTest.appendsThatACloseCutsShortFailOnlyIfTheyLeaveNothing`. It fails without the
fix. The 500 has [its own test](failed-sync-calls-decision-void.md). The script exits with 0.

**Cost.** The local API has a new status, 500.
