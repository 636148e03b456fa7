# A hub that a unit had left with a gap got no trial

Status: fixed

**Found by** `AcceptingTest.aUnitWithNoRoomToSendEverythingTwiceGetsFreeOfAHubThatOnlyAccepts`, when another change moved its timing. A unit stayed for the last 40 s at a hub that withheld, beside an honest one.

**Cause.** A unit sends no trial to a hub that it has already asked to save its oldest records, since that hub keeps trying. It counted the new records that had gone ahead of a gap as asked for too.
The honest hub had saved all up to its gap, and could save no more.

**Fix.** Only what was sent in its turn counts.

**Test.** That one, whose seed showed it at the time.
