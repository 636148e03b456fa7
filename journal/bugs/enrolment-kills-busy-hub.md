# A large enrolment kills a hub with many units

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** Enrolling 20,000 units killed a hub that had 900 idle units connected, with OutOfMemoryError.

**Cause.** The change was encoded anew for each connection, all in one turn.

**Fix.** `RosterUpdates` cuts the roster into runs that all sessions share, `UnitSessions` encodes each once for
as long as a circuit holds it, and `UnitOutlet` hands them to a circuit as it drains.

**Test.** `UnitLineTest.aRosterLargerThanACircuitQueuesArrivesWholeAndFirst` covers the draining. Only the
script shows the memory. The script exits with 0 after the fix.

**Cost.** None in memory. The hub still sends each unit the whole change, ahead of records for other hubs.
