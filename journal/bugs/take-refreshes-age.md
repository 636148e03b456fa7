# A take makes an old count look fresh

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** A count of 30 days met `@age<=6h` after one take.

**Cause.** The subtraction was dated now.

**Fix.** It has the time of the sum's newest report, or time 0 if an override read nothing. The decision keeps
the real time. Takes that 0.2 wrote still look like reports.

**Test.** `OwnRecordsTest.aTakeLeavesACountAsOldAsItWas`. It was not run without the fix. The script exits with
0.

**Cost.** A subtraction's time in the history is not when it was made.
