# The first logs of a crowd wait longest

Status: fixed

**Found by** `muster sim waits`, in draws 100314 and 100424.

**How it showed.** When 200 units returned, the first few at a hub had no save for 6 to 8 s, while later ones had several.

**Cause.** Turns shrink as the line grows. The first logs were put in line for 16 kB, or had sent that much, and fair queueing then let every turn of 4 kB pass them four times.

**Fix.** In the line of units that return, a whole turn counts as one, whatever its size.

**Cost.** None known.

**Test.** `LogTurnsTest.theFirstLogsOfACrowdDoNotWaitLongerForHavingHadLongerTurns`.
