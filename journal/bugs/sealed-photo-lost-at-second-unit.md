# A sealed photo is lost when its form goes to a second unit

Status: fixed

**Found by** the script `phones/sealed-photo-lost-at-second-unit`, on release 0.4.0.

**How it showed.** A unit was lost between saving an entry and its photo. The phone got 201 from another unit, and the answer listed only the photo that never came.

**Cause.** Each unit encrypts a file under its own key. The reader saw that the two entries agreed, dropped the doubt, and showed one.

**Fix.** A reader that drops that doubt lists the files of all those entries. They have one `plain_sha256`.

**Test.** `PhonesTest.aSealedEntryThatWentToTwoUnitsListsThePhotoOfEach`.
