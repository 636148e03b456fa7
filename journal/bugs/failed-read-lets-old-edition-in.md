# One failed read let an older edition into a mirror

Status: fixed

**Found by** `MirrorModelTest` with seed 49, beyond the 30 that it runs by default.

**How it showed.** A renewal that had been fetched 18 minutes before was installed over later ones, and the mirror lost saved records.

**Cause.** The disk failed once while the present edition was read for the comparison. [A file that cannot be read counts as damaged](bad-sector-in-mirror-stops-renewals-and-backups.md), and any edition may replace a damaged one.
I first blamed the rule that lets more records outweigh an earlier date, but the seed failed with a stricter rule too.

**Fix.** After a failed read it compares with the edition in memory, or reads again.

**Cost.** None. A file that stays unreadable is still replaced by whatever edition comes next, which gives its true age.

**Test.** `MirrorModelTest.oneFailedCallOfTheDiskLetsNoOlderEditionIn`.
