# Correcting a late waybill twice ended its doubt

Status: fixed

**Found by** a tester, with the script `second-correction-ends-crossed-doubt`.

**How it showed.** A waybill that had crossed a count was corrected twice. The sum was 1,100 for 600, with no doubt.

**Cause.** The rule looked one step along `supersedes`.

**Fix.** [A count vouches only for what it saw or named](../unseen-adds.md). A fact with any late add stays crossed, through up to eight changes of name.

**Test.** `unseen.txt`, which both merges play, and the hostile stories of `ShelfModelTest`.

**Cost.** One more count ends the doubt.
