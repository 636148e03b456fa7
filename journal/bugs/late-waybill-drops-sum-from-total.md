# A late entry dropped its sum from a total

Status: fixed

**Found by** a tester, with the script `late-waybill-drops-sum-from-total`.

**How it showed.** `--after 1h --total` left out a sum whose last entry had yesterday's time.

**Cause.** A sum had the time of each unit's last record.

**Fix.** In version 2 it has that of its newest counted record, if that is later.

**Test.** `QuestionsTest.aLateEntryDoesNotSetBackTheTimeOfItsSum`.

**Cost.** A filter on time walks each sum's subtotals once more.
