# A restored depot took the same stock again and again

Status: fixed

**Found by** the script `restored-depot-overrides-take-same-stock-again`.

**How it showed.** After a restore, three overrides with no link each took 80 of the mirror's 100.

**Cause.** If the mirror had another branch of the unit's log, all the unit's own records were left out.

**Fix.** Then every loss in its log is subtracted, and no gain is added.

**Cost.** Takes from before the restore are subtracted twice, until the mirror has the new branch.

**Test.** `OverrideModelTest`.
