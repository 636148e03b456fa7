# A question just after a start spoils later counts

Status: fixed

**Found by** reading the code, while making columns outlast a restart.

**How it shows.** A hub starts, and is at once asked to filter or count at an old frontier, or at as much as its index has reached. Later counts of that kind leave out
all that some units wrote before the start, until the next restart.

**Cause.** The index takes up its units' logs one by one. A table took rows only from those that were taken up when it was begun, and after that only from new records.

**Fix.** A table knows which logs it lacks, and is made again once the index has one of them.

**Test.** `KindTablesTest.aQuestionJustAfterAStartLeavesNoUnitOutOfLaterCounts`.
