# A hub with few of the files could never retire

Status: fixed

Found by the script `saved/late-hub-can-never-retire`, of the independent check of bce50d03.

**How it showed.** A hub with 20 shares, among hubs with 1,520, was never `safe_to_stop`.

**Cause.** Peers cut their lists at 1,024 names, and the names past the cut were taken for shares that they lacked.

**Fix.** A list of that length says nothing. `ShareCensus` then asks that hub about each file of the page singly. Going on from the cut was the other option, but a liar could have made that 64 round trips for each page.

**Test.** `ShareHandOverTest.aHubWithFewOfManyFilesCanRetire`.

**Cost.** Up to 64 more small requests for each page and peer, at such a hub. The messages are unchanged.
