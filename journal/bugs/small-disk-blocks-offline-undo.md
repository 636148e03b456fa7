# With under 64 MiB free, a unit with no link cannot take back a recent import

Status: fixed

Kind: stop. **Found** as a lead by the independent test of the fixes to units and imports at 7272d48.

**How it showed.** On real processes, with 50 MiB free: an import, 3.5 MB of photos, and then `--undo` with the hub down. It asked for
`--hub`. With 160 MiB free it passed.

**Cause.** An undo is made from the outbox, which dropped every saved file once less than 64 MiB was free.

**Fix.** Saved records may keep as much as is still free, less 8 MiB, so they take at most half of the room. All of them go only after a
write has failed on a nearly full disk. An import that has left the outbox [still needs `--hub`](../imports-and-the-log.md).

**Test.** `OutboxTest.onASmallDiskTheNewestSavedRecordsKeepUpToHalfOfTheRoom`, seen to fail without the fix.
