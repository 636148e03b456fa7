# A catch-up on a thin link makes `sample` say `at_risk`

Status: fixed

**Found by** the independent test of hubs at f41f734.

**How it showed.** At 512 kbit/s, a hub that was catching up called a stripe `at_risk` that all the others held.

**Cause.** Cells queue behind the catch-up, and a hub was failed after a fixed 30 s.

**Fix.** While pulls are arriving and this hub lacks what a peer lists, that peer's time does not run, up to four
times the usual wait. If that outlasts the request, the answer is that sampling takes too long.

My first version counted only whole answers to pulls as arriving, and asked that the peer had listed the records
for 2 s. The script still exited with 1. The second also counts pulls that crawl, and came with the change that
keeps checks and rebuilds off such a link. I did not measure the two apart.

**Test.** `SampleTimeTest.norDoesACatchUpBehindWhichEachAnswerWaitsFortySeconds`. The script
`busy-link-makes-sample-at-risk` then exited with 0 in two runs of two.

**Cost.** At a hub that is catching up, a silent peer that a verdict depends on is awaited for two minutes.
