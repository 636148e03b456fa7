# A roster of over 10 MB locks a unit out

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** Every hub dropped a unit that had been away with "it is not reading what it is sent".

**Cause.** All that the unit lacked was queued at once, and a circuit breaks at 8 MiB.

**Fix.** `UnitOutlet` sends the roster as the circuit drains, and keeps later messages behind it.

**Test.** `UnitLineTest.aRosterLargerThanACircuitQueuesArrivesWholeAndFirst`. The script exits with 0 after the
fix.

**Cost.** None.
