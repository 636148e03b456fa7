# A retried upload reopened a road

**Found by** a tester's script, `retried-http-import-reopens-road`. Release 0.4.0 has it.

**How it showed.** An app posted `R12,open` with no `saved`. The unit reported R12 closed. The app sent its request again, and `decide` said go.

**Cause.** A missing `saved` was taken for now, so a retry looked like a later saving of the file.

**Fix.** `UndatedRetry` refuses `set` rows with no time at all, if the unit has imported them before and may have written to their keys or their sheet since. Two other ways were weighed. Always demanding `saved` breaks every program that follows the manual. Always taking the same rows for a retry drops a road's second closure in silence.

**Test.** `ImportedReportsTest.aRetryWithNoTimeHidesNoLaterReport` and `norALaterFile`.

**Cost.** A program whose list returns to an earlier state must give `saved`.
