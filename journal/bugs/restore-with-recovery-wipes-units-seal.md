# After a restore with a recovery, `join` wiped the last copy of a seal

Status: fixed

**Found by** a script of this name, on the programs of 0.5.0 and of the first fixes.

**How it showed.** The hubs and the authority were lost together, and the last export lacked a saved seal. After the runbooks, nobody could open the unit's saved
record, and it wrote the next in the clear. If the export lacked an order to erase, hubs refused the unit's log with no way out in sight.

**Cause.** `join` replaced the folder's roster with any that outranked it, as did a hub's or a pouch's news.

**Fix.** Each first stores [the branch that it leaves](../what-a-recovery-keeps.md#what-a-recovery-has-not-seen) in `other-branches`. `join` exits with 3, and prints the
`resolve-fork` that reads that file. The unit then shows hubs the key. `ingest` names the same step for an export with such a branch.

**Cost.** Until then the unit refuses that kind, and a record of it that was queued in the clear holds back the later ones. A reader who is added later opens the
undone key's records only after another `recover`.

**Test.** `RecoveryModelTest`, and `RotationTest` on real hubs.
