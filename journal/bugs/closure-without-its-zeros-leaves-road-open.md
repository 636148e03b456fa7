# A closure of `7` left 007 open

Status: fixed

**Found by** a tester's script, `closure-without-its-zeros-leaves-road-open`.

**How it showed.** A spreadsheet turned the road 007 into 7, and a unit with no hub imported its closure. 007 was a go.

**Cause.** Keys looked alike only by their folds, which keep punctuation and leading zeros.

**Fix.** In [version 4](../fourth-query-version.md), keys look alike by their stems, which keep only the punctuation that parts or signs a number.

**What it cost.** Two keys that truly differ only so, such as `a/bc` and `ab/c`, put each other in doubt. A key with punctuation has one more entry in the index.

**Test.** `alike.txt`. `LaterVersionTwinTest` holds the index to the merge.
