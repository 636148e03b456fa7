# `--keep` cannot bring back an honest report

**Found by** the script `privacy/keep-cannot-move-grant-cut-off`.

**How it showed.** It changed nothing if the hubs had held none of the unit's records, or if the unit had been limited twice.

**Cause.** A cut-off of 0 is not stored, and only the last ended grant was moved.

**Fix.** `CutOffMove` raises all the grants that ended last before that position. It finds those that ended at 0 in the roster's history, since storing them would change which rosters are valid.

**Test.** `GrantCommandsTest.keepBringsBackWhatAUnitWroteWhileItWasLimitedTwice`.

**Cost.** The same `--keep` a second time raises the next older grant. The command lists what would count.
