# A fork beneath a grant's lacked cut-off counts with no doubt

Status: fixed

**Found by** reading the rules of grants against those of revocations.

**How it showed.** A unit was narrowed to roads, and its key then added water on a fork. At a frontier without the cut-off, the sum had that water and no doubt.

**Cause.** Ended grants took the revocation's rule for which records they cover, but not its doubt.

**Fix.** The unit is a suspect while the cut-off of a wider grant is lacked, and a follower reads again when it comes.

**Test.** Two cases on lacked cut-offs in `transcripts/grants.txt`, and the index's twin tests.
