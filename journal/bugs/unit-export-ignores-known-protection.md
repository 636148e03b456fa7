# A unit's export ignored a protection that the unit knew of

Status: fixed

**Found by** a tester, with the script `unit-export-ignores-known-protection`.

**How it showed.** A unit got a new roster by `join --roster`, and exported its queue as it was. A sealed kind's names reached every hub in the clear, and a dropped reader opened a record.

**Cause.** Only a link asked whether a queued record was exposed.

**Fix.** `export` makes the same test and the same replacement first, under the folder's lock, and refuses if that fails. An export that repeats an existing file changes nothing, since those records have left.

**Test.** `AwayUnitTest.soIsWhatItExportsOnceAFileHasBroughtTheRoster`.

**Cost.** One more pass over the unsent records, and room for their copies.
