# A carry could not get past a log that had been given up

**Found by.** A tester, with the script `sums/carry-fails-after-give-up`.

**How it showed.** It failed each time with "too few have signed for those to go on from them".

**Cause.** A log that is cut back keeps the seal of its longer head. The unit took that head for the end, and waited for receipts that no
hub could give.

**Fix.** If no receipts come for the head, the carry asks where the hub's branches really end (`AskEnds`). It checks that such an end is a
prefix of a head that the unit signed, starts its second outbox there, and settles as usual. The tips in a welcome would not do: nothing
ties them to a signature, and the unit is about to sign on top of them.

**Test.** `GivenUpLogTest`.

**Cost.** A carry dials twice, and in this case waits five seconds more.
