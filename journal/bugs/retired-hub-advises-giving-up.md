# A retired hub advises `--force --give-up` in a healthy cluster

Status: fixed

**Found by** the independent test of the runbooks.

**Cause.** It said that it lacked what a forced change expects, though a retired hub is sent no records and never takes over.

**Fix.** Only a hub in service awaits expected records.

**Test.** `HandOverTest.aRetiredHubDoesNotAskForWhatAForcedChangeExpects`, which failed without the fix.
