# A hub behind 512 kbit/s stops catching up

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** It stored a few hundred of 5,000 records, while its link stayed full.

**Cause.** Pulls were given up while their answers were still arriving. Five seconds with no new record then
passed for withholding, and rebuilds of 4 MiB stripes took the link.

**Fix.** A pull is no longer given up while its donor's bytes are arriving, or while other donors' answers fill
the link. A donor might trickle on purpose, so that lasts 15 s at first, and four times as long each time it
proves too short. The window shrinks to 8 kB when answers take seconds, and a pulled run waits for the one
before it for 30 minutes, not 20 s. While answers crawl in, no stripe is checked or rebuilt for 30 minutes. The
first version still failed one run of two, with 4.4 MB spent on stripes; sampling now also waits 2 s after each
new neighbour, for the pulls to show their pace.

**Test.** `DamagedLinksTest.aHubCatchesUpAtAboutTheRateOfItsThinLink`, whose case at 64 kbit/s never finished
before, and takes 2.5 times the link's least time now. The bound was first guessed at 2.5, and then set at 3.5.
The simulator has no sampling, so that half is shown by
`SampleTimeTest.aHubWhosePullsCrawlSpendsNoneOfItsLinkOnChecksOrRebuilds`, which fails without the fix.
The script exits with 0.

**Cost.** A donor that trickles delays its range by 15 s or more, and not by 0.3 s. A rebuild that is really
needed waits for a slow catch-up to end, or for 30 minutes.

**A second fix.** The script passed once with all of the above, and then failed again, with 4.8 MB spent on
stripes. That run was not traced. Two holes were found by reading. Small answers that came within 0.3 s did not
count as crawling, so now any catch-up under 400 kB a second does. And a neighbour whose inventory had not come
counted as lacking the records. With both mended, six runs of six passed; before, about half had. Which of the
two mattered is not known. Each now has a test in `SampleTimeTest`, which fails without it:
`norDoesOneWhoseAnswersAreSmallAndComeSoon` and `norDoesOneRebuildWhatNeighboursMayBeAboutToList`.
