# A mistyped waybill number swallowed the true delivery

Status: fixed

**Found by** a tester, with the script `mended-waybill-swallows-true-delivery`.

**How it showed.** A phone mistyped a number and mended it. After a count, the delivery that truly had that number was saved and never added.

**Cause.** The void record and its 0 kept the name, and the count took that name in.

**Fix.** [A count vouches only for what it saw or named](../unseen-adds.md). A name that was moved away, or that has a second amount, is `presumed_counted`.

**Test.** `unseen.txt`, which both merges play, and the hostile stories of `ShelfModelTest`.

**Cost.** One more count ends the doubt.
