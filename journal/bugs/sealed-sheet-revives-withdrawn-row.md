# A sealed sheet revived a withdrawn row

Status: fixed

**Found by** the script `sealed-sheet-revives-withdrawn-row`, in the review of 0.5.0.

**How it showed.** A unit that may not read the kind edited R13. The withdrawn R12 came back with a new time, and no doubt.

**Cause.** A row that could not be compared got the file's time.

**Fix.** It keeps its old time, so hubs doubt it as `revived`, and the version is listed. See [the one comparison](../one-comparison.md).

**What it cost.** Each version of such a sheet needs `--time`, `--older keep` or `--accept`.

**Test.** `AwayUnitTest.alsoAtAUnitThatMayNotReadTheKind`.
