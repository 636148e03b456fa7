# A running unit of 0.1 takes stock twice under one ref

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** A newer command handed its records to it, and it checks no ids.

**Cause.** Commands used whatever unit answered.

**Fix.** `api.json` has a version, and a command refuses to write through a unit of another: "Restart it".

**Test.** `UnitServerTest.aCommandWritesNothingThroughAUnitOfAnEarlierRelease` gives a running unit the `api.json` of 0.2. It
was seen to fail without the check. The script exits with 0.

**Cost.** After an upgrade, restart `muster unit` before other commands write in its folder.
