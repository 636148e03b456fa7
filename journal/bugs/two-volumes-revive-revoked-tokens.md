# A rollback of two volumes revived revoked tokens

**Found by** the fixing of [a live backup](live-backup-revives-revoked-tokens.md).

**How it showed.** A hub had `data/` on a volume of its own. Both volumes were rolled back, and `data/` to the earlier moment. After `--restored`, a token that had been revoked since worked again.

**Cause.** No file was copied, and `last-write` was past the store. The hub took that for a restore of `data/` alone.

**Fix.** `--restored` spares no token if `data/` is on another device than the folder. One volume cannot go back to two moments.

| Other option | Why not |
|---|---|
| Keep revocations in `data/` too | That is the older volume |
| Spare no token, ever | It would cut off every reader after any restore of `data/` |

**Test.** `EraseTest.soHasAFolderWhoseTwoVolumesWentBackToDifferentMoments`.

**Cost.** Such a hub needs new tokens after every `--restored`. An operator who rolls back one volume and then copies a still older `data/` over it, with no start between, must revoke by hand.
That disk is the same as after a restore of `data/` alone.
