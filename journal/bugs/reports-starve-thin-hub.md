# Inventories starve the thin hub of three

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** A hub with a downlink of three times the stream stored nothing new, and its link carried only
inventories.

**Cause.** A hub with two peers cannot tell its downlink's queue from theirs, so it reported none, and nothing
else spaced the reports.

**Fix.** That of [narrow-link-full-of-inventories](narrow-link-full-of-inventories.md): the sender measures each
path itself.

**Test.** `DamagedLinksTest.reportsLeaveRoomForRecordsOnTheDownlinkOfOneHubOfThree`: 65% of reads were proved
before, and all after. The script exits with 0.

**Cost.** As there.
