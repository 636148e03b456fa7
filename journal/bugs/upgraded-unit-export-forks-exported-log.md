# An upgraded unit rewrote records that it had exported

Status: open

**Found by** a tester, with the script `upgraded-unit-export-forks-exported-log`.

**How it showed.** A unit of 0.4.0 sent its reports by `export`. After the upgrade, its next export encrypted them again. The log forked, and a road's old and new reports contested each other.

**Cause.** Late protection starts after what `given-out` notes, and earlier releases never wrote that file.

**Fix, in part.** Before an export protects the queue, it reads the exports in the folder that it writes to. A whole one that ends on this very log shows what has left.

**What is open.** If the earlier export is elsewhere, or the unit first links to a hub that has not ingested it, the log still forks. Nothing counts twice, and `resolve` ends the contest.
The unit's folder is the same whether or not 0.4.0 exported it. So to leave all old records alone would leak those that never left, which cannot be undone.

**Test.** `launch/upgrade/protected.test.mjs`, "an export replaces nothing". `AwayUnitTest.whatAnOldReleaseExportedToAnotherFolderStaysAsItIs` is expected to fail.

**Cost.** If any kind is protected, a unit's export reads the start of each file in its folder.
