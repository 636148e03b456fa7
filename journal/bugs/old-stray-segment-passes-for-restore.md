# Among outbox files that 0.2 wrote, one from another copy makes queued records count as saved

Status: open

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

**The way around.** Restore a backup in place of the folder, as the manual says. Compare `query --unit` with what the app sent.

**Test.** `OldOutboxTest.aStrayFileBesideAnOldOutboxSavesNothing`, expected to fail. `oneThatARestoreMovedUpPastUnsavedRecordsOpensWhole` is the outbox that must open.
