# `--older skip` left out a closure of the same day

Status: fixed

**Found by** the script `older-skip-leaves-out-same-day-closure`, in the review of 0.5.0.

**How it showed.** A row with only a date was closed after that morning's report, and was left out as older.

**Cause.** Its date was taken for midnight.

**Fix.** A row is known to be older only if its whole day is, and never if its value has changed under the same time. See [the one comparison](../one-comparison.md).

**What it cost.** Such a row is listed, whatever `--older skip` says.

**Test.** `VersionCheckTest.aClosureOfTheSameDayIsNotKnownToBeOlder`.
