# A hub that had lost only its shares ended a hand-over

**Found by** a tester, with the script `lost-share-folder-ends-hand-over`, at 70ec57b1.

**How it showed.** As with [an emptied hub](emptied-hub-ends-hand-over.md), but the hub lost only `data/shares`. `submit` freed the retired hub that had the only copies.

**Cause.** `OwnRefill` went by loss notices, and a hub that keeps its records signs none.

**Fix.** The empty file `data/shares.used` says that the folder has had a note on hand-overs. A hub that starts with that note lost or damaged counts as emptied until peers clear it. Treating every missing note so was rejected: new hubs and those of 0.4.0 have none, and could then not replace a dead peer. A first try also took a read error for a loss. Seed 6 of `ShareHandOverFaultsTest` then never ended its hand-over.

**Test.** `ShareFilesTest.aLostFolderIsToldFromANewOne` and `ShareHandOverTest.anEmptiedHubsWordDoesNotMakeUpForASilentOne`.

**Cost.** One more file. Shares that vanish while the note stays are noticed in other ways, [while the hub runs](running-hub-counts-deleted-shares.md) and [at its start](stopped-hub-loses-shares-unnoticed.md).
