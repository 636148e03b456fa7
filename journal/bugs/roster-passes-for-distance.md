# A long roster makes a near hub look far

Status: fixed

**Found by** `ThinLinkTest.aLongRosterComesOnceFromOneHub`, once its rig reported every packet as the real transport does.

**How it showed.** Just after a long roster had come, a unit on a thin link dialled two more hubs for quotes.

**Cause.** The unit took a third of the time to its welcome for the round trip, and the welcome had waited behind the roster.

**Fix.** After a roster, it goes by how soon the hub's machine took the connection. That cost nothing.

**Test.** That test.
