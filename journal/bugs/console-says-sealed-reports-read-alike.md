# The console said that "alive" and "dead" read alike

**Found by** a tester, in Chromium.

**How it showed.** Two sealed reports of a contested key were said to read alike.

**Cause.** Only their clear fields were compared.

**Fix.** If part of a report is not shown, the console says that it cannot compare them.

**Test.** `sealing.test.mjs`: "sealed reports that disagree are not said to read alike".

**Cost.** None.
