# A stale copy brought back an opening that had been taken out

Status: fixed

**Found by** the script `stale-copy-brings-back-dropped-opening`, in the review of 0.5.0.

**How it showed.** A mistaken line "open" was deleted. An old copy brought it back, and the closed road was a go.

**Cause.** A row that was later than the last version's passed for news.

**Fix.** It passes only if no version has had a row of that key and time. See [the one comparison](../one-comparison.md).

**What it cost.** None that we saw.

**Test.** `VersionCheckTest.aHistoryThatIsNotAtHand` and `RoadsModelTest`.
