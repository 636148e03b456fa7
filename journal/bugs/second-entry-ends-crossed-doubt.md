# A second entry ended the doubt of a late waybill

Status: fixed

**Found by** a tester, with the script `second-entry-ends-crossed-doubt`.

**How it showed.** A lower-numbered unit typed a crossed waybill again. The sum stayed 1,100 for 600, and lost its doubt.

**Cause.** Only the record that counts for a name was asked whether it is late.

**Fix.** [A count vouches only for what it saw or named](../unseen-adds.md). Every standing add of the fact is asked.

**Test.** `unseen.txt`, which both merges play, and the hostile stories of `ShelfModelTest`.

**Cost.** One more count ends the doubt.
