# A like count dropped what the first included

Status: fixed

**Found by** a tester, with the script `second-like-count-drops-includes`.

**How it showed.** The same count was given again without `--includes`. The waybill was then added on top, with no doubt.

**Cause.** The second count replaces the first. A mended typo and a second team write the same records.

**Fix.** [A count vouches only for what it saw or named](../unseen-adds.md). An added record that any unsuperseded count includes has crossed it.

**Test.** `unseen.txt`, which both merges play, and the hostile stories of `ShelfModelTest`.

**Cost.** After a mended typo, the true waybill of that number is added rightly, and in doubt.
