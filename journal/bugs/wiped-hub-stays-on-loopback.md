# A wiped hub goes back to the loopback host of its enrolment

Status: open

**Found by** an independent test of the fixes, at 1da3a062. It is the rest of [wiped-hub-listens-on-old-port](wiped-hub-listens-on-old-port.md).

**How it shows.** A hub was enrolled on 127.0.0.1, and moved to its machine's address on the same port. After it loses `data/` it recovers and is `complete`, but its units are refused.

**Cause.** `RosterPort.follow` compares only the port.

**Left to try.** No fix has been tried. The old socket must be closed first, since the two addresses may overlap.

**Test.** `OperatorTrustTest.aWipedHubMovesToTheHostThatTheRosterNowGivesIt`, expected to fail.
