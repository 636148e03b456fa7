# An included id swallowed another unit's record

Status: fixed

**Found by** a tester, with the script `included-id-swallows-other-units-record`.

**How it showed.** A count included the id 17. Another unit's later issue of 400, with its own id 17, was left out with no doubt.

**Cause.** A count stores an id with no unit, and later counts inherit it.

**Fix.** [A count vouches only for what it saw or named](../unseen-adds.md). A text that fits two amounts, or that only an earlier count gave, vouches for nothing.

**Test.** `unseen.txt`, which both merges play, and the hostile stories of `ShelfModelTest`.

**Cost.** A waybill that is still untyped at the next count must be named again, or be given its true time.
