# A list from another zone reopened a road

Status: fixed

**Found by** the script `list-from-another-zone-reopens-road`, in the review of 0.5.0.

**How it showed.** An older "open" was read in the laptop's zone, and landed after the closure.

**Cause.** A guessed zone was trusted for rows over a day old.

**Fix.** A time with no zone proves no order within 27 hours. See [the one comparison](../one-comparison.md).

**What it cost.** Such a row needs `--zone` or `--accept`.

**Test.** `VersionCheckTest.aTimeWhoseZoneIsAGuessProvesNoOrderWithinADay`.
