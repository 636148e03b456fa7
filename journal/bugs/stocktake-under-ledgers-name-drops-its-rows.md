# A stocktake under a ledger's name took back the ledger

Status: fixed

**Found by** the script `stocktake-under-ledgers-name-drops-its-rows`, in the review of 0.5.0.

**How it showed.** An issue of 300 stopped counting, and nothing was listed.

**Cause.** The new file's op picked the comparison, and nothing compared the two ops.

**Fix.** A version is listed if its op or its columns are not the last one's. See [the one comparison](../one-comparison.md).

**What it cost.** A renamed heading of a column that is used needs `--accept` once.

**Test.** `VersionCheckTest.anotherOpOrOtherColumns`.
