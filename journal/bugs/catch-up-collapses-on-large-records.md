# Catching up on photos collapses on a thin link

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** Behind 2 Mbit/s, a hub got hardly one of 16 photos in 135 s.

**Cause.** Three things. Pulls were given up as in [thin-rejoin-stalls](thin-rejoin-stalls.md). The usual size
of a record was learnt over 200 records. And with both mended the script still received 33 MB for 3 photos: each
audit asked a peer for the first missing record, timed out after 4 s, was charged nothing, and was made again.

**Fix.** Sizes are learnt over 200 records or 200 kB, whichever is less. Audits wait while pulls crawl, and for
up to a minute after one is overdue. A late answer is charged to their budget.

**Test.** `DamagedLinksTest.aHubCatchesUpAtAboutTheRateOfItsThinLink`: 4 records of 1 MB at 256 kbit/s never
finished before, and take 2.1 to 3.0 times the link's least time now; 16 photos at 2 Mbit/s take 1.15 times,
down from 1.8. The change to audits is shown only by the script. The script exits with 0.

**Cost.** A peer that withholds is named later during a slow catch-up.
