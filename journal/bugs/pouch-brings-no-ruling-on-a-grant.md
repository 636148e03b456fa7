# A pouch brings no ruling on a unit's grant

Status: open

**Found by** [a review of the manual's warnings](../warnings-that-look-like-faults.md).

**How it shows.** A unit with a grant and no link gets its receipts by pouch. `pouch take` then exits with 3 for ever, even if all its records are allowed, and it never learns of one that is denied. Hubs, answers and decisions are right.

**Cause.** [A unit asks for the ruling over its link](../telling-of-denied-records.md#how-the-writer-hears), and the hub's stand-in for a parcel does not ask.

**The fix, not made.** Have the stand-in ask, and put the ruling in the parcel's reply. The hub must sign it, since a carrier could otherwise forge one, and couriers of 0.5.0 would not know the new reply.

**Test.** `PouchCommandsTest.aLimitedUnitLearnsFromItsPouchThatItsRecordsCount`, expected to fail.
