# A backup of a running hub revived revoked tokens

**Found by** a tester's script, `live-backup-revives-revoked-tokens`.

**How it showed.** A hub's folder was copied with `tar` while it took reports. Two tokens were then revoked. After a restore with `--restored`, both read records again.

**Cause.** The copy read `last-write` a moment after `data/`. The hub took that to mean that [only `data/` was put back](restored-hub-revives-tokens.md).

**Fix.** A token is spared only if its inode also has the time of change that was noted when it was made. That shows any copy, and `last-write` shows a snapshot.
To revoke always is simpler, but would cut off every reader after a restore of `data/` alone.

**Test.** `EraseTest.aFolderThatWasCopiedWhileItRanHasANewOwnToken`.

**Cost.** One small file for each token. Any `--restored` revokes a token that 0.4.0 made, or whose file was given another owner.
[Two volumes need a third test](two-volumes-revive-revoked-tokens.md).
