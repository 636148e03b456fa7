# A wiped hub listens on the port that it was enrolled with

Status: fixed

**Found by** the independent test of the operator's tools, on real processes.

**How it showed.** The hub dialled its peers, recovered and said `complete`. Its units got "Connection refused" until it was restarted.

**Cause.** The port was chosen once, at the start, when an empty disk has only the roster of the enrolment.

**Fix.** `RosterPort` compares the port with the roster every second, and moves both sockets. If the new port is taken, the hub warns once, and [keeps trying](rotated-ports-never-move.md).
A change of port no longer needs a restart.

| Option | Why not |
|---|---|
| Keep the folder's `roster` file up to date | An old copy of the whole folder, or a hub that was down during the change, has the same trouble |
| Exit, for the service to start it again | Not every hub runs as a service |

**Test.** `OperatorTrustTest.aWipedHubMovesToThePortThatTheRosterNowGivesIt`, which failed without the fix.
