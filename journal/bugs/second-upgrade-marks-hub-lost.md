# A hub that went back to 0.2 is lost when it is upgraded again

Status: fixed

**Found by** a review of [`last-write`](j11-rollback-that-no-peer-notices.md), as a lead. Repeated on processes, with the real 0.2.

**How it showed.** Two of three hubs were each upgraded, taken back with `data/` deleted, and left to recover. After the real upgrade both were lost, and waited for each other until a forced change.

**Cause.** 0.2 does not keep `last-write`. The store that it made again had fewer writes than the file named, and so looked like an old copy.

**Fix.** The file also says how many losses of its own the hub knew. A store that knows more was made later, so it is not lost, and numbers on from the file. An old copy cannot know more.

| Option | Why not |
|---|---|
| Have the operator delete the file | One who forgets stops the cluster |
| Trust any store that this release has never opened | A backup from before the upgrade is such a store |
| Compare the file's time with the store's last start | A wrong clock would hide an old copy |
| Order stores by losses and then by writes, with no offset | An empty store knows no losses, and would sign a notice at each start until it had met its peers |

**Test.** `RestoredHubTest.aStoreThatWasMadeAgainUnderAReleaseWithNoLastWriteIsNotTakenForAnOldOne`, seen to fail without the fix. The run on processes is right.
