# A phone's edit dropped out after 16 later reports

Status: fixed

**Found by** a review of the limits, where it was listed as a bound on purpose.

**How it showed.** A phone edits a report to "closed". It then sends 16 reports that were made before the edit, or that have no time. None replaces the edit, and yet it left the value, with no doubt.

**Cause.** Only a phone's last 16 reports were searched for those that nothing ends, so that a read would not grow with the key's history.

**Fix.** The candidates are still bounded so. In [version 3](../third-query-version.md) the search for `hidden_report` compares the last 128 edits and the last 128 other reports, and its bound leans toward doubt.
An earlier edit is a row. So is the earlier report with the highest clock, unless a later one has a higher, which the index reads from its subtotals.

| Other option | Why not |
|---|---|
| Search them all, passing over stretches that a later clock ends | Built first. `BoundedReadsTest` failed on a phone that sends in reverse, where nothing is ended |
| Search 1,000 and no further | The same bug later, and every read pays for it |
| Doubt any key with over 16 open reports | Most phones' keys, after some weeks |
| Make them all candidates | A value, and each decision on it, would grow without bound |

**Tests.** The last case of `phones.txt`, and `LaterVersionTwinTest.onPhonesWithLongHistories`.

**Cost.** A phone that has sent over 128 edits, or forms with no time, on one key puts it in doubt until it is resolved, even if they all agree.
