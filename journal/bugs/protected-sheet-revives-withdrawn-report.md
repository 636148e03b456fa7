# A protected sheet brought back a withdrawn report

Status: fixed

**Found by** a tester, with the script `protected-sheet-revives-withdrawn-report`.

**How it showed.** In an erasable kind, a sheet that gained a row reopened a withdrawn road.

**Cause.** Ciphertexts always differ, so no record looked like a repeat.

**Fix.** For protected records, the same time is enough.

**Test.** `revived.txt` and `protected.txt`.

**Cost.** Other protected rows of that key with that very time are in doubt too.
