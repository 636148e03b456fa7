# A late photo brought back a withdrawn entry

Status: fixed

**Found by** a tester, with the script `late-photo-revives-withdrawn-entry`.

**How it showed.** The office withdrew a phone's log entry. The phone sent its photo, and the entry stood again with no doubt.

**Cause.** The new record supersedes the old entry, and nothing supersedes the new one.

**Fix.** An entry that edits or repeats a namesake which another fact has withdrawn is `revived`.

**Test.** `revived.txt`.

**Cost.** The entry must be withdrawn again.
