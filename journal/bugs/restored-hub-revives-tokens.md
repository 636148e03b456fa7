# Restoring a hub's whole folder revives some tokens

**Found by** the fixing of [a wider case](restored-hub-takes-revoked-token.md).

**How it showed.** A `hub` token that was replaced after the backup worked again. So did a cluster token that was revoked only at that hub.

**Cause.** Only the hub's folder knew of either change.

**Fix.** `--restored` replaces the `hub` token with the hub's other own tokens, unless `last-write` shows that only `data/` is old.
The first fix spared it if its inode's time of change was the one that the hub had noted. No copying tool can set that, but a rolled-back snapshot keeps it.
[Both tests are needed](live-backup-revives-revoked-tokens.md).

**Tests.** `EraseTest.aRestoredFolderHasANewOwnTokenAndRestoredDataKeepsIt` and `aRolledBackSnapshotHasANewOwnToken`. The first used to start an untouched folder with `--restored` and expect the old token to work.
That is exactly what a snapshot looks like, so it now puts back an older `data/`.

**Cost.** Copies of `api.json` must be made again after the whole folder is restored, and after `--restored` on data that had no later write.

**The cluster token has no fix,** and is [a limit](../../docs/reference/limits.md#hubs-and-proofs). A hub revokes one by itself when it is cut off. Take two histories that differ only in that revocation, and restore the same backup in both.
Every disk is then the same, so the hub must treat the token alike. Refusing it in both would shut out every honest reader, and not the thief: a restored hub takes no cluster token until it reaches its peers, and each of those accepts this one.
