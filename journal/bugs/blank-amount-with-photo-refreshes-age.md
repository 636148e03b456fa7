# A photo with no amount refreshed a sum's age

Status: fixed

**Found by** a tester, as a lead, which a transcript confirmed.

**How it showed.** The add of 0 that holds the photo was the newest report of the sum.

**Cause.** Only an add of 0 that supersedes was known to report nothing.

**Fix.** In version 2 of the queries, nor does one that holds a phone's files.

**Test.** The last case of `mended.txt`, and `SecondVersionTwinTest`.

**Cost.** The index reads each named add of 0 that has a request id. A flag would have spared that, but made every hub rebuild its index.
