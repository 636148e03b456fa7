# An upgraded unit rewrote records that it had exported

Status: fixed where the export is in sight. The rest is a limit, stated in [Limits](../../docs/reference/limits.md)

**Found by** a tester, with the script `upgraded-unit-export-forks-exported-log`.

**How it showed.** A unit of 0.4.0 sent its reports by `export`. After the upgrade, its next export encrypted them again. The log forked, and a road's old and new reports contested each other.

**Cause.** Late protection starts after what `given-out` notes, and earlier releases never wrote that file.

**Fix, in part.** Before an export protects the queue, it reads the exports in the folder that it writes to. A whole one that ends on this very log shows what has left.

**What is left.** If the earlier export is elsewhere, or the unit first links to a hub that has not ingested it, the log still forks. Nothing counts twice, and `resolve` ends the contest.
The unit's folder is the same whether or not 0.4.0 exported it. So to leave all old records alone would leak those that never left, which cannot be undone.

**Test.** `launch/upgrade/protected.test.mjs`, "an export replaces nothing". `AwayUnitTest.whatAnOldReleaseExportedToAnotherFolderStaysAsItIs` is expected to fail.

**Cost.** If any kind is protected, a unit's export reads the start of each file in its folder.

**Why no fix is possible at the unit.** With release 0.4.0, one queued record was exported from a folder, and a copy of that folder was only flushed with no hub in reach.
Each command added the same 12 bytes to the outbox, and no file. The two folders then differed only where the outbox notes the time at which its file was made.
So an upgraded unit must treat both alike. It either sends plain records that never left, which cannot be undone, or forks a log that did, which counts nothing twice and which `resolve` settles.
The contest could be spared in the merge, by letting a report end those whose copies precede it on another branch. That would remove a doubt from signed answers for the sake of one upgrade, and was not built.

**Why it does not ask.** The importer refuses and lists where it cannot know. Here that would stop every upgraded unit that has a plain queue, most of which never exported, and often with nobody there to answer.
Its later reports would wait behind that queue. The fork shows itself as a contest, so no answer is wrong in silence.
