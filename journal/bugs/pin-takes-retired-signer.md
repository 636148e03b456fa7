# `--pin` took a roster from a signer that the audit showed retired

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** `verify OLD --audit HUB --pin` said `IS RETIRED`, and pinned that hub's roster.

**Cause.** Only the file's own roster was asked.

**Fix.** With `--audit`, the reply to the challenge must be complete and have the signer in service, and its
roster is pinned if it is the later one.

**Test.** `VerdictTest.aSignerThatTheAuditShowsRetiredPinsNothing`. The test fails without the fix. The
script exits with 0.

**Cost.** None.
