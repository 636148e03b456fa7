# A ledger that was cut off counted again

Status: fixed

**Found by** a tester, with the script `cut-off-ledger-counts-again`.

**How it showed.** A counted ledger's unit was revoked early, and its successor imported the file. The sum was 1,250 for 650, with no doubt.

**Cause.** A count took in only standing records, though its amount had the excluded ones.

**Fix.** [A count vouches only for what it saw or named](../unseen-adds.md). A name that a covered and excluded add has is not new.

**Test.** `unseen.txt`, which both merges play, and the hostile stories of `ShelfModelTest`.

**Cost.** One more count ends the doubt.
