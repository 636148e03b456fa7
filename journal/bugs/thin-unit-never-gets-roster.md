# A unit on a thin link never gets a large roster

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** After 2,000 units were enrolled, a unit at 64 kbit/s never saved again.

**Cause.** The roster comes before the welcome. The unit dialled another hub each second, each sent its own
copy, and each was hung up after 15 s, with all that had come.

**Fix.** The hub first shows the roster's signed head. While the bytes of that roster arrive (`RosterDownload`),
the unit waits for that hub, dials no other, and hangs up on any that would send a second copy. Runs end after
32 KiB, and the unit keeps each. The welcome still comes after the roster, so that a unit which has been
welcomed knows of every revocation that the hub does.

**Test.** `ThinLinkTest.aLongRosterComesOnceFromOneHub`, and `aRosterThatTheAuthorityDidNotSignHoldsNobodyUp`
for a liar. The script exits with 0 after the fix.

**Cost.** A lying hub can hold a unit that really is behind on the roster for six minutes for each run. A unit
writes its roster file once for each run.
