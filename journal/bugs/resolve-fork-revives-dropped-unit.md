# A second `resolve-fork` enrols a unit again that the first had dropped

Status: fixed

**Found by** the fault simulator: seed 626 with `--erasing`, at ed3f4535. Erasure plays no part.

**How it showed.** A unit saved one record under a branch of the roster that was then abandoned, and the loss was declared. All hubs were replaced, and the new ones rightly took none of
that unit's log. The resolution of a later fork enrolled the unit again. Its outbox had dropped the saved record, so its log had a gap, and its other 16 records stayed `accepted`.
When the first hubs were started again, all were saved within 3 s.

By the code, though this was not run, the unit also came back without the grants of its branch, and records that had been given up counted again wherever hubs still held them.

**Cause.** Hubs keep abandoned branches for ever, and `resolve-fork` carried an enrolment from any branch if the unit's id was the next free one. Cut-offs and grants already
[passed over such branches](resolve-fork-revives-corrected-cut-off.md). The seed resolved its first fork as 0.1 did, but today's command can lead there too: an enrolment that is dropped
because its id is too high fits once more units are enrolled.

**Fix.** No enrolment is carried from a branch that an earlier choice abandoned. The exception is a choice of 0.1 whose loss has yet to be declared, since carrying the unit then avoids the loss.

**A wrong guess.** It was first taken for an ordinary gap after a forced change. Teaching the simulator to `carry` would have hidden it.

**Test.** `ForkResolutionTest.aUnitThatAnEarlierChoiceDroppedIsNotEnrolledAgain` failed without the fix. The seed passes at that commit with the fix.
