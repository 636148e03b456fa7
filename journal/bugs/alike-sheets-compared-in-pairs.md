# A read of one key grows with the square of the sheets that share rows

Status: fixed

Kind: Stop, brought by the fix of [j4-edited-copy-at-another-unit](j4-edited-copy-at-another-unit.md). **Found by** a review of that fix.

**How it showed.** By the review's measure, a read took 0.5 s with 500 sheets in a sum and 16 s with 4,000. Daily sheets of many depots come to that.

**Cause.** Each pair of sheets was compared anew for each mark that it shared, and all alike pairs were kept.

**Fix.** `AlikeImports` asks only whether a sheet has some partner. It counts shared marks through an inverted index, rarest first, and stops once half
is out of reach, so rows that every sheet has are not walked. A sheet that is already found is not searched for. The rule is now for pairs: before, two
sheets that were each like a third were doubted even if that one had been undone.

**Options.** Ignoring a mark that many sheets have, or comparing each sheet with only a few others, would bound the work. Both would let a doubt lapse
as other sheets arrive. Hashing bands of marks misses some copies.

**What is left.** Sheets that draw all their rows from one small pool, with no date or depot, still cost a counter's step for each pair and shared mark.
So do one unit's alike sheets among themselves, without the judging. We did not measure these.

**Test.** `AlikeImportsTest` compares the search with a test of every pair, and has 36,500 sheets of 100 depots that share 7 or 15 rows of 16.
