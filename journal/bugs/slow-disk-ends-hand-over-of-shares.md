# A slow disk made a retired hub `safe_to_stop`

Status: fixed

Found by the script `saved/slow-disk-ends-hand-over-of-shares`, of the independent check of bce50d03.

**How it showed.** With reads that took 4.5 s, the last holder of a film said `safe_to_stop`, though no new hub had a share.

**Cause.** The sweep asked its own hub as it asks others, with a timeout, and judged only the names that some answer listed. A folder that could not be listed also passed for empty, and stayed so in the cache.

**Fix.** A hub reads its own list directly, and judges every name of the page. A listing says whether it is whole, a failed one is not cached, and a lap is clean only on whole listings.

**Test.** `ShareHandOverTest.aStalledOrUnlistableDiskHasHandedNothingOver`, `ShareFilesTest.aFailedListingIsNotWholeAndIsNotRemembered`.

**Cost.** A hub with a folder that can never be listed never finishes. It must be stopped, and then counts among the `f + b` that a hand-over does without.
