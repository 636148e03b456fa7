# A sealed edit stayed in doubt after it went to both units

Status: fixed

**Found by** a tester, with the script `sealed-edit-at-both-units-stays-in-doubt`.

**How it showed.** The reader saw `name_conflict`, and only one unit's photos.

**Cause.** It compared the edits with the entries that they replaced.

**Fix.** Superseded entries are left out of the comparison.

**Test.** `PhonesTest.aSealedEntryThatWentToTwoUnitsListsThePhotoOfEach`.

**Cost.** None.
