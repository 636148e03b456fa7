# Records that take the places of lost copies pass for copies

Status: fixed

Kind: Wrong. **Found by** the fixing of [restore-cuts-carry-short](restore-cuts-carry-short.md), in the merge alone.

**How it shows.** A unit is restored when hubs have only a part of its carry, and writes on with no second `carry`. If it then imports an edited copy of a sheet that a carried import had replaced, both count
with no doubt. And what it adds to a sum that another unit has resolved since the revocation puts that sum in doubt again. Both end once its log is as long as the carry was to be.

**Cause.** The marks give the number of copies, and nothing in a record says that it is one. These logs are also those of a whole carry, in which the old unit had imported both files with `--separate`.
That must raise no doubt.

**What was tried.** The fix of that bug, which covers a correction and an import of the very same file. The rest was weighed on paper. A hash of all copies in the marks cannot say where a prefix ends.
A mark on every copy has [no room in some](full-first-copy-shifts-keep.md). The restored unit lacks its first record, so it cannot know that it should wait.

**Fix.** Each [copy](../copies.md) names its original, so no position passes for one. The importer sees the carried sheet, or asks for a hub, and refuses the edited file until it is told what that replaces.

**Test.** `CarryTest.anEditedSheetInThePlaceOfALostCopyDoesNotCountBesideTheFirst`, and `whatTakesThePlaceOfALostCopyIsJudgedAsItself`.
