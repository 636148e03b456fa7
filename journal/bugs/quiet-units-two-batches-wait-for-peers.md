# A quiet unit's records wait for the hub's peers if they take two batches

Status: fixed

**Found by** reading `HeldUnits` against the manual, which says that a hub accepts 16 kB from a quiet unit however its peers are doing.

**How it showed.** In the timed simulator, with the hubs' links full, units wrote six records of 2 kB at once. Some waited 20 s to be accepted.

**Cause.** The rule took only a unit's newest batch. A batch is at most 8 KiB at the least credit, so the first of two was never the newest, and held up the second.

**Fix.** The hub goes by all that the unit says it has waiting.

**Cost.** None was measured.

**Test.** `AcceptingTest.soItDoesWhenAQuietUnitsFewRecordsTakeMoreThanOneBatch`.
