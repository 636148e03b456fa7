# A mistyped include came back with the next count

Status: fixed

**Found by** a tester, with the script `replaced-count-hands-on-its-includes`.

**How it showed.** A count was retyped without `--includes WB-882`. After one more count, the true WB-882 was dropped with no doubt.

**Cause.** A count inherits what every covered count includes, even a replaced one.

**Fix.** [A count vouches only for what it saw or named](../unseen-adds.md). What only an earlier count includes is `presumed_counted`, unless it is dated before the count.

**Test.** `unseen.txt`, which both merges play, and the hostile stories of `ShelfModelTest`.

**Cost.** One more count ends the doubt.
