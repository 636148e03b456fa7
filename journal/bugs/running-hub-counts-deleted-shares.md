# A running hub went on counting shares that had been deleted

**Found by** a reading of `ShareFiles`, after [a hub that had lost only its shares](lost-share-folder-ends-hand-over.md).

**How it showed.** A hub listed deleted shares until it next read each one, so peers counted them and sent none. Once it had seen them gone, it told a hand-over that all its files were saved, and passed for a hub that had lost nothing.

**Cause.** Listings were cached for good, and only a start could find a loss. The scrubber also picked shares at random, so some rotten ones stayed unread for many passes.

**Fix.** A cached listing holds only while its folder keeps its time. A hub that finds a share gone counts as emptied, and notes that on disk.
Its peers have seen no link end, and would clear it at once. So it first has each compare its shares again, with the message `DoubtShares`. The scrubber reads the shares in turn.

Opening each listed share for each answer was rejected on paper, since that is 64 reads where the folder's time takes one.

**Test.** `ShareFilesTest.aShareThatAnotherProgramDeletesIsNoLongerListed` and `ShareDiskFaultsTest.sharesThatRotWhileAHubRunsAreAllMendedInOnePass`.
In `ShareHandOverTest`, `aHubWhoseSharesAreDeletedWhileItRunsCountsAsEmptiedAcrossARestart` and the test after it.

**Cost.** One new message. A hub remembers 100,000 names, so with more it may not count a deletion as a loss, though it stops listing the share. A rotten share is listed until its turn comes.
