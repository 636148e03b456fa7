# An undo misses the rows of a branch that no hub has yet shown to the unit

Status: fixed

Kind: Wrong. Found while [undo-on-forked-unit-does-nothing](undo-on-forked-unit-does-nothing.md) was fixed.

**How it showed.** A unit imports a `set` sheet and is restored from before that. With no hub in reach, it imports the sheet
again and takes it back. Both commands exit with 3. Once all is saved, the first import's rows stand.

**Cause.** A record is superseded by its id, which holds the root of its branch. The restored folder has never seen that root.

**Why the unit cannot fix it.** Its folder is the same, byte for byte, as that of a unit which was never restored. So it can
only refuse every undo that has no hub, or write what it writes now. Hubs could let the superseding of a repeat fall on the first
use too. But `resolve` supersedes a repeat just in order to keep the first use, so that would change answers that are signed.
Sums are not touched, since an opposite names its row by request id.

**Nor could hubs, with the records of 0.3.** The last idea was a new merge rule: an undo withdraws its import's rows on every branch. But take two
histories of one unit, and one unchanged `roads.csv`:

| | First | Then, after a restore, with no hub | The user's last word |
|---|---|---|---|
| 1 | Import | Import, and undo | The rows are gone |
| 2 | Import, and undo | Import | The rows stand |

Both give the same two branches, byte for byte, since a row has its file's time and nothing orders branches. The new rule would be right for 1 and
drop a closure in 2. Only the unit's clock could tell them apart, and a restored device is where that is least sure. A doubt is the true answer.

Ids that differ each time would not help either: the first import's rows would still be unknown to the undo.

**Fix in 0.4.** An undo names a [sheet](../sheets.md) and the versions that it follows, not record ids. One file is one sheet on every branch, so history 1
ends with no rows. In history 2 the import and the undo are rivals, and the key is in doubt in every read.

**Test.** `ImportMishapsTest.anUndoTakesBackTheRowsOfABranchThatNoHubHasShown` and `anImportBesideAnotherBranchsUndoOfItIsInDoubtUntilItIsRunWithAHub`.
