# A count could not include a named record by its id

Status: fixed

**Found by** a tester's script, `count-ignores-id-of-named-take`.

**How it showed.** `count --includes ID` did not take in a take whose ref had a small letter, nor a delivery with both an `id` and a `name`. The amount was applied twice, in doubt.

**Cause.** The merge knows a record by its `id` only if it has no name, and such takes had [just been given names](small-ref-takes-twice-across-releases.md). The manual promised more.

**Fix.** With `--rest-later`, the unit reads the sum's history anyway, and now lists such a record by its record id. Without it the sum is still in doubt, and the manual now says to give the name.

**Test.** `RefsTest.aCountIncludesARecordByItsIdThoughItHasAName`. **Cost.** None.
