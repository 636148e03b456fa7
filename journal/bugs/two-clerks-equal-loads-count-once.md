# Two clerks' equal loads counted once

Status: fixed

**Found by** the script `two-clerks-equal-loads-count-once`, in the review of 0.5.0.

**How it showed.** With no hub, each added 100 from another donor to one sheet. The two files were one version.

**Cause.** A version covered only keys, amounts, times and waybills.

**Fix.** An unnamed row of a sheet cites the hash of its other cells, which it already stored, so the versions are rivals that disagree on that key. See [the one comparison](../one-comparison.md).

**What it cost.** Two units with no hub whose copies differ only in a remark are in doubt too. The bytes are the same. Such a ledger is written again once after the upgrade.

**Test.** `VersionCheckTest.twoClerksEqualLoadsFromOtherDonorsAreRivals`.
