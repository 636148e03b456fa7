# An undo left a `set` sheet standing after it had replaced a later one

Status: fixed

**Found by** the independent test of the fixes to imports. [An earlier fix](second-replaces-leaves-no-value.md) had made it easier to meet.

**How it showed.** Import `b`, then `c`, then `b --replaces C`, then `b --undo`. The command said that the rows were taken back, and the roads stayed open with no doubt.

**Cause.** `--replaces` wrote `b` a second time, under a new id, while its first import stood. The undo took only the second.

**Fix.** A sheet whose rows stand is not written again, since taking the other back restates those that it hid. If the outbox no longer shows whether they stand, `import` asks for `--hub`.
No independent test has tried the fix.

**Test.** `SameRowsTest.aStandingSheetThatReplacesALaterOneIsStillOneImport`, which fails without the fix.
