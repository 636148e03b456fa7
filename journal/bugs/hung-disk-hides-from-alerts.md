# A hung disk stops all saving, and the metrics count it as saving

Status: fixed

**Found by** the independent test of the operator's tools and disk faults.

**How it showed.** With `W` = 4 of 4 and one file system frozen, nothing was saved for 100 s. Every hub gave `muster_hubs_saving 4`, and MusterCannotSave was silent.

**Cause.** [The first fix](hung-disk-peer-counts-as-working.md) reached only `safe_to_stop`. All else goes by what a hub says of its disk, and a commit that never returns reports no failure.

**Fix.** A hub whose oldest write has waited 10 s tells readers and peers that its disk takes no writes. Status, the metrics and `submit`'s guard all follow from that.
What it takes in is unchanged, so a disk that is only slow loses nothing by it.

**Test.** `SafeToStopTest.aDiskThatHangsIsSaidToTakeNoWritesUntilItMovesAgain`, which failed without the fix. The script now exits with 0.
