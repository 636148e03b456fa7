# A restored gateway served no phone while its hub ran 0.4.0

**Found by** a tester's script, `restored-gateway-stays-shut-at-04-hubs`. It came with [the mark on a backup](restored-gateway-admits-revoked-phone.md), and was never released.

**How it showed.** Every phone got 503, though `flush` had exited with 0 and the log had no fork.

**Cause.** The mark went only once a hub had listed the log's branches, and one of 0.4.0 cannot be asked.

**Fix.** At such a hub, the branches in its welcome are enough. If there are others, or skipped records, the gateway still waits for a newer hub.

**Test.** `RestoredUnitTest.aHubOfRelease040EndsARestoreToo`.

**Cost.** If that hub gets another branch only after its welcome, the unit hears of it at its next link.
