# `--rest-later` lets a second entry of a counted waybill pass for a later delivery

Status: fixed

**Found by** `DepotModelTest`, on 7 of 5,000 days, before any release had it.

**How it showed.** A waybill is on record when the proof is taken, and a second unit enters it again during the counting. The count says that the rest came later. Once the first unit is revoked,
the waybill is added to the count, with no doubt.

**Cause.** The second entry was a duplicate, so nobody was asked about it, and yet it lay within `checked`. When it took the first one's place, nothing that stood was within `covers`.

**Fix.** With `--rest-later`, the count includes each name that is on record both before the proof and since. A rule of the merge could have raised a doubt, but this gives the right sum, and leaves the hubs and both checkers alone.

**Test.** `CounterTest.aSecondEntryOfACountedWaybillIsNeverAmongThoseThatCameLater`.
