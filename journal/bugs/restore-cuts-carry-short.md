# A restore cuts a carry short

Status: fixed

Kind: Loss, and Wrong. **Found by** `CarriedStockModelTest`, which had then been kept from restoring a unit in the middle of its carry.

**How it showed.**

- On real processes, a new unit was lost when hubs had 1,257 of its 300,005 copies. At its backup, `carry` said "it is done", and the sum stayed 1,257.
- In the model, a unit that wrote on from there could not end a doubt with `resolve`. That is seed 9,933 of today's draws.
- With half of all carries cut short, 2 of 5,000 seeds had a wrong sum in no doubt. The unit imported a sheet that its predecessor had replaced.

**Cause.** `carry` refused any log that had records. And the marks say how many copies follow, so whatever took the places of the missing ones passed for copies.

**Fix.** `carry` works out the copies, which are the same each time. If the log is a prefix of them, by its root, it appends the rest.

For a unit that writes on instead, the merge knows two records that no carry writes. One is a correction that saw the old unit revoked, and nothing after it in its sum is a copy either. The other is an
import with a row that stands in the old log. That replaces the test of whether a copy ends with a later row. [Other records still pass for copies](short-carry-hides-a-doubt.md).

**Cost.** `carry` waits for a hub before it refuses a used folder.

**Test.** `ExportIngestTest.butItFinishesACarryOfWhichHubsGotOnlyTheStartUnlessItHasWrittenSince` and `CarriedStockModelTest.alsoIfRestoresCutCarriesShort` failed before. The model has its draw back.
With half of all carries cut short it passes 5,000 seeds. On real processes the second `carry` sent the other 299,054 copies, and the sum was right.
