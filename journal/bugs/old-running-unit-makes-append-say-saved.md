# A running unit of 0.4.0 makes a new command call a denied record saved

Status: fixed

**Found by** an independent test of the upgrade from 0.4.0. It was in no release.

**How it showed.** The new release was installed, and `muster unit` was not restarted. `append` said "saved" of a closure that the unit's grant denies. `flush` exited with 0, without the clean-up that the upgrade asks of it.

**Cause.** The unit's status had gained the grant's verdicts, but `api.json` still had version 1. So [the check for another release](running-old-unit-takes-stock-twice.md) passed, and a status with no grant read as that of a unit with no limits.

**Fix.** `api.json` also has a `revision`, which a command needs to be at least its own. A command that is already waiting when such a unit starts reads the folder, and not that unit's status.
To raise `version` was the first idea, but commands of 0.3 and 0.4.0 would then refuse a new unit, which serves them well.

**Test.** `UnitServerTest.aCommandWritesNothingThroughAUnitOfAnEarlierRelease` and `commandsOfEarlierReleasesFindTheVersionThatTheyAccept`.

**Cost.** After the upgrade, restart `muster unit` before new commands write in its folder.
