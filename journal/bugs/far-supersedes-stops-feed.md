# One record with a far `supersedes` stops followers at every hub

Status: fixed

**Found by** the independent test of clients at 9e082f60. It came with the fix of feed-misses-withdrawal.

**How it showed.** A Java program wrote a note that supersedes position `Long.MAX_VALUE`. Every follower of another
kind then got "The hub failed to answer", for good, since no cursor could pass the note.

**Cause.** The scan looks up what a record outside its filter supersedes, and added 1 to the position.

**Fix.** It compares the position with the log's size first. The other places that add 1 to a position take it
from a record that exists; the index looks superseded ids up as plain keys.

**Test.** `ChangeScanTest.aRecordMaySupersedeAnyIdAtAll`.
