# A wholly mended row was added after a count

Status: fixed

**Found by** the script `wholly-mended-row-is-added-after-count`, in the review of 0.5.0.

**How it showed.** A file was undone, and its row was mended in name, key and amount. It was added to a count that had its goods.

**Cause.** A row was likened to an undone one only by its name, cells or amount.

**Fix.** In the next file from that path, a row that has vanished without trace may have become any new one. See [the one comparison](../one-comparison.md).

**What it cost.** A new day's file under the path of one that was just undone needs `--separate` or `--accept`.

**Test.** `VersionCheckTest.anUndoneFileMayHaveBeenMendedInEveryCell`.
