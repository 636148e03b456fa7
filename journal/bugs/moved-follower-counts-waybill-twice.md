# A follower that moved counted a waybill twice

**Found by** a tester's script, `moved-follower-counts-waybill-twice`.

**How it showed.** Each side of a partition gave a follower its own entry of one waybill as counted, and none told it to read again.

**Cause.** That of [feed-counts-named-add-twice](feed-counts-named-add-twice.md).

**Fix.** That bug's. The script needed no further change.

**Test.** `ChangeScanTest.anAddFromAHubThatLacksPartOfTheCursorMayHaveBeenCountedAlready`.

**Cost.** None.
