# A unit on 9.6 kbit/s drowns in its own dials

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** Half or fewer of 120 small records were saved in 200 s, though they take the link a minute.

**Cause.** There were two. A batch got no time for its size, so its hub was overdue after a second. Counting
acknowledged bytes as progress mended that, and the script still failed, with 64 of 120. A trace then showed the
second: the unit's own queue made its hub look slow, so it kept dialling for quotes and to go home. Each dial
costs several kB with its path probes, and about half of the records' packets were lost.

**Fix.** While batches crawl, a unit makes no dial by choice and no move by choice. Dials follow each other no
faster than the last one took, up to 5 s, and a hub that answers ends the dials that were begun after its own.

**Test.** `ThinLinkTest.smallRecordsCrossTheThinnestLinkOnce` and `aFullLinkCarriesNoHandshakesForQuotes`. The
script exits with 0 after the fix.

**Cost.** A unit whose batches take over a second each stays with a working hub until they are through.
