# A summary hides the keys of a sector that could not be read

**Found by** reading `KeyFinder`, and then a test.

**How it showed.** A sector among records that had been given up was unreadable during a wipe, and readable later. No later start wiped its keys.

**Cause.** The wipe took the sector for zeros, and saved a summary that said the segment had no keys.

**Fix.** A segment that was not read whole gets no summary, so each start and each order searches it again.

**Test.** `KeyWipeTest.aSectorThatCanBeReadAgainIsSearchedAtTheNextStart`.

**Cost.** Such a segment is read at each start. The order still counts as done meanwhile, or one dead sector would hold it up for good.
