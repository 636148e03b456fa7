# Among outbox files that 0.2 wrote, one from another copy makes queued records count as saved

Status: fixed, from release 0.4 on

**Found by** a review of the journal. It is what the fix of [stray-segment-loses-queued](stray-segment-loses-queued.md) leaves.

**How it shows.** A unit's `data/` has a file of 0.1 or 0.2 with queued records. A later file that the same releases wrote for another copy of the unit is put beside it,
as when a backup is unpacked over the folder. The unit takes the queued records for saved, and never sends them.

**Cause.** Old headers do not say which file they follow. The stray passes if all before it is marked as saved, or if the file before it is full.

**Why the folder cannot tell.** A restored unit of 0.2 that moved up past records which the hubs already had wrote the same two files, with other hashes. The later header has
only the peaks of its log, which do not show whether the earlier records lead to it. That outbox must open, so the stray does too.

| Option, weighed on paper | Why not |
|---|---|
| Refuse both | It stops a sound unit after the upgrade, and the way out is to send its records again, which counts them twice |
| Replay each full file of 0.2 | It finds only the second case, and every command would read all those files for as long as they are kept |
| Ask a hub whether it has the earlier file's root | It would work. Opening an outbox needs no network, so it takes a second kind of unsaved record, for files that no release writes any more |

**Fix.** The folder need not tell. Once, at its first append or `flush` at release 0.4, a unit replays its old files. Records that only a later file calls saved, and that do not lead to it, are sent again as
[copies](../copies.md). After a true restore the originals count, and the copies do not.

**Test.** `OldOutboxTest.queuedRecordsThatAStrayFilePassesOffAsSavedAreSentAgainOnce`.
