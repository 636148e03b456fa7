# A correction is not doubted if a restored unit writes over what it saw and the hubs lost

Status: open

**Found by** reading the fix of correction-outlives-lost-records. It was not run on processes.

**How it shows.** A correction sees a unit's record. Every hub loses it, and the unit is restored from before it. The correction is
then in doubt, as it should be. If nobody resolves that, and the unit writes more records to the sum than were lost, the doubt goes.

**Cause.** For a unit that is neither forked nor revoked, a correction is checked against the unit's whole part. A part that has more
records and goes further passes for one that grew.

**What was tried.** The rule that revoked units get would catch it: add up the records as far as the correction saw. A hub could do
that from its folds. The merge, which defines the answer and which audits run, sees each record once, before it may meet the
correction. It would have to hold every `add` record of a kind, or of every unit after a forced change. It now holds those of revoked
and forked units only. A root in the blob has the same trouble. That cost was judged on paper to be worse than three faults in a row.

**Test.** `DoubtRulesTest.aCorrectionStaysInDoubtWhenOtherRecordsTakeThePlaceOfLostOnes`, expected to fail.
