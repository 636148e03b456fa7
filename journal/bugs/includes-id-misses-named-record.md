# Including a named record by its id did nothing

Status: fixed

**Found by** a tester, with the script `includes-id-misses-named-record`.

**How it showed.** `--includes 17 --rest-later` left a record with a name and the id 17 on top of the count, with no doubt.

**Cause.** A record was matched by its name if it had one, and otherwise by its id.

**Fix.** [A count vouches only for what it saw or named](../unseen-adds.md). An added record whose name or id any count includes has crossed it.

**Test.** `unseen.txt`, which both merges play, and the hostile stories of `ShelfModelTest`.

**Cost.** The sum is in doubt, and not put right: the id may be that of another unit.
