# A steady writer is never told that its records are saved

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** At a hub with one direct neighbour and round trips of 1.2 s, every hub stored each record in
seconds, and the unit had none saved until it stopped writing.

**Cause.** Hubs with no direct link get a manifest and pull the records, which took longer than the 3 s for
which they kept the manifest. The first hub asked again only for the newest entry, which they again lacked.

**Fix.** A hub also asks again for the first entry that was overdue, until that is saved, so any lag only costs
time. A manifest is kept for 3 s and eight round trips, and its receipts are awaited for 60 s, not 15.

**Test.** `DamagedLinksTest.aSteadyWriterIsSavedByHubsThatLagBehindIt`. With round trips of 1.2 s for each hop,
the median save took 37 s before (all after the writing stopped), 21 s with the second request alone, and 7 s
with the longer memory too. The script exits with 0.

**Cost.** One more entry in each repeated request.
