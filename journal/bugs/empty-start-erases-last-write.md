# One start with no `data/` hides the old copy that is put back next

Status: fixed

**Found by** the independent test of [the fix for an old `data/`](j11-rollback-that-no-peer-notices.md).

**How it showed.** A hub was started empty, and then with last night's `data/`. It was not lost, and a fresh `complete` total was 10 where 110 had been saved.

**Cause.** An empty store numbers its writes from 0, and `last-write` followed it down, from 23 to 7. Numbers of different disks cannot be compared. The test that was written for this showed the
reverse too: after enough empty starts the newest disk looked old.

**Fix.** The number never falls. A store that is found old or empty notes an offset, and so numbers on from the file. The file stands still while the hub is lost, since nothing that it then signs counts.
So a volume that was only unmounted can come back.

| Option | Why not |
|---|---|
| Only keep the highest number | A recovered store would look old at each start, and 32 loss notices retire a hub |
| Name the run in both places | After a power cut the unsynced file can name the run before, and every hub would be lost at once |

**Tests.** `RestoredHubTest.oldDataIsNoticedThoughNoPeerSawWhatCameAfterIt` with an empty start, and `theNewestDataStillCountsAfterAStartWithoutIt`. Both failed without the fix.
The script now exits with 0.
