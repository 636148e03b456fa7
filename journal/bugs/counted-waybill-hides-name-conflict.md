# A second load under a counted waybill was dropped

Status: fixed

**Found by** a tester, with the script `counted-waybill-hides-name-conflict`.

**How it showed.** After a count, 200 more left under the same waybill. The sum stayed 700 for 500, with no doubt.

**Cause.** A count took in a name for ever, whatever came under it.

**Fix.** [A count vouches only for what it saw or named](../unseen-adds.md). Another amount under a counted name is `presumed_counted`.

**Test.** `unseen.txt`, which both merges play, and the hostile stories of `ShelfModelTest`.

**Cost.** One more count ends the doubt.
