# A bad sector at the end of the newest segment stops all writes

Status: fixed

**Found by** the independent test of hubs at f41f734.

**How it showed.** A running hub refused records until it was restarted.

**Cause.** A batch begins in the page where the last one ended, and a failed batch was tried in the same place
for ever.

**Fix.** A batch that fails though there is room is tried next in a new file, at the same address.

**Test.** `BadSectorTest.writesGoOnInANewFileIfTheLastEndsInABadSector`. The script
`bad-sector-at-end-stops-writes` now exits with 0.

**Cost.** One more segment file for each spell of failed writes.
