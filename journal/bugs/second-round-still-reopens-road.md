# A second round of unchanged sheets reopens a road, if one of them had the same rows yesterday

Status: fixed

Kind: Wrong. **Found by** an independent test of the fixes to imports, on real processes, at ce0f335c. It is what [the first fix](imported-again-reopens-road.md) left.

**How it showed.** `morning.csv` says open, as it did yesterday, and `noon.csv` has the same time and says closed. A second round of both imports leaves the road open.

**Cause.** A later saving under the same name was rightly skipped, and left no note. Once it was overtaken, it passed for news.

**Fix.** The import's note takes the time of the saving that it stands in for.

**Option left aside.** Writing each later saving would need no note, but a folder that is copied would make old reports look new.

**Test.** `SameRowsTest.norDoesOneWithASheetThatOnlyRepeatsYesterdays`.
