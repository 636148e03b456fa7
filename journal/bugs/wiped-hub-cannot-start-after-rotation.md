# A hub that loses `data/` cannot start if another has its port of enrolment

Status: fixed

**Found by** the independent test of the fixes to links and roster changes.

**How it showed.** Three hubs of one machine [took each other's ports](rotated-ports-never-move.md). Later one lost `data/`, and exited with 1 at every start. The message said to stop
whatever used the port, which was a healthy hub.

**Cause.** A wiped hub has only the roster of its enrolment, and had to bind that address before it could learn a later one.

**Fix.** A lost hub whose port is taken starts on one that the system picks, dials its peers, and moves once its roster's port is free. It logs a warning meanwhile.

Any other hub still exits. Its port is nearly always right, and a hub that ran with nobody able to dial it would hide the mistake from `muster up`.

**Test.** The last steps of `OperatorTrustTest.hubsOfOneMachineCanTakeEachOthersPorts`, which failed without the fix.
