# Restoring a hub's whole folder revives some tokens

**Found by** the fixing of [a wider case](restored-hub-takes-revoked-token.md).

**How it showed.** A `hub` token that was replaced after the backup worked again. So did a cluster token that was revoked only at that hub.

**Cause.** Only the hub's folder knew of either change.

**Fix.** `--restored` replaces the `hub` token too, unless its file is the very one that the hub last started with. It tells by the inode's time of change, which no copying tool can set.
Replacing it whenever `last-write` shows no older `data/` would cut off every copy of `api.json` after a restore of only an index, or of data with no later write.

**Test.** `EraseTest.aRestoredFolderHasANewOwnTokenAndRestoredDataKeepsIt`.

**Cost.** Copies of `api.json` must be made again after the whole folder is restored.

**What stays,** as [a limit](../../docs/limits.md#hubs-and-proofs): a rolled-back snapshot keeps the time of change, and the cluster token still comes back. A restored hub takes no cluster token until it has
recovered from its peers, and each of those accepts this one anyway. Refusing all cluster tokens after a restore would therefore shut out honest readers, and not the thief. Peers could keep a hub's
revocations for it. That needs a new message and store, and fails for the hub that is cut off, which is what local revocation is for. It was not built.
