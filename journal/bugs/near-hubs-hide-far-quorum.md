# Near hubs that are cut off hide far ones that can save

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** A unit went back and forth between two near hubs for ever, and saved nothing.

**Cause.** A near hub always answered first. The far one then found the unit not overdue, and was hung up as no
better.

**Fix.** `Failover` remembers the hubs that it has left as overdue since the last save. Any other hub is better
than one of those, and none of those is better than the one in use.

**Test.** `ThinLinkTest.nearHubsThatCannotSaveDoNotHideFarOnesThatCan`. The script exits with 0 after the fix.

**Cost.** None.
