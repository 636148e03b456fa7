# A wiped hub goes back to the loopback host of its enrolment

Status: fixed

**Found by** an independent test of the fixes, at 1da3a062. It is the rest of [wiped-hub-listens-on-old-port](wiped-hub-listens-on-old-port.md).

**How it showed.** A hub was enrolled on 127.0.0.1, and moved to its machine's address on the same port. After it lost `data/` it recovered and was `complete`, but its units were refused.

**Cause.** `RosterPort.follow` compared only the port.

**Fix.** It compares the whole address. The two may overlap, so the hub [leaves the old one first](rotated-ports-never-move.md).

**Test.** `OperatorTrustTest.aWipedHubMovesToTheHostThatTheRosterNowGivesIt`, seen to fail without the fix. It now waits for the move, which comes within a second, and joins a unit there. The finder's script is right.
