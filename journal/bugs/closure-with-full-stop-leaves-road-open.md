# A closure of `R12.` left R12 open

Status: fixed

**Found by** a tester's script, `closure-with-full-stop-leaves-road-open`.

**How it showed.** A list closed `R12.`, and R12 was a go.

**Cause.** Keys looked alike only by their folds, which keep punctuation and leading zeros.

**Fix.** In [version 4](../fourth-query-version.md), keys look alike by their stems, which keep only the punctuation that parts or signs a number.

**What it cost.** Two keys that truly differ only so, such as `a/bc` and `ab/c`, put each other in doubt. A key with punctuation has one more entry in the index.

**Test.** `alike.txt`. `LaterVersionTwinTest` holds the index to the merge.
