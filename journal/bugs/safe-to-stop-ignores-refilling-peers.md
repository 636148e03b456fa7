# `safe_to_stop` ignores peers that are still refilling shares

**Found by** a reading of the code. Its test reproduces it.

**How it shows.** A hub may be called safe to stop while an emptied peer lacks its shares, so attachments could have fewer than the fault budget needs.

**Cause.** `safe_to_stop` does not ask whether peers have their shares back.

**Fix.** Any peer may have been emptied while it had no link. So after each new link, `RefillWatch` goes through this hub's shares, and the peer counts toward `safe_to_stop` only once every file is saved or has a share there.

| Option | Outcome |
|---|---|
| Ask the peer whether it is done | It cannot know what it once had |
| Look again only after a loss notice | Misses a hub that lost only its folder of shares |
| Use the laps of the repair sweep | With 60 hubs, it rests 12 s after every 64 files |
| **A lap of its own, which only counts** | Chosen. It needs no new message, so hubs of 0.4.0 answer it |

**Test.** `AttachmentsTest.theLastHubWithAPhotoIsNotSafeToStopUntilAnotherHasItBack`, and in `ShareDiskFaultsTest`, `emptiedPeersCannotStandInUntilEveryFileIsSavedAgain` and `aPeerThatOnlyRestartedIsClearedWhileUploadsGoOn`.

**Cost.** One small message to each peer for every 64 files, after each new link. A rolling restart of a cluster with no second hub to spare waits for that lap.
