# After a change of hubs, columns rebuilt nothing, and after an undone one they could stop a hub

Status: fixed

**Found by** an independent test of the core, as a lead seen once. Repeated on six hub processes.

**How it showed.** A hub was added. Every hub then lost all of `data/` but `columns/`, and the logs did not come back. Without the change they did, in 21 s, and with forks in 40 s.
That is far beyond the fault budget, so promise 1 held. But a hub is to rebuild a stripe by itself when pulls fail.

**Cause.** Forks played no part. A hub learns from its columns that it lacks records, and it passed over those of any other epoch. So it never tried. The forced change that such a cluster needs
begins an epoch too, so following the runbook ended any rebuild. Rot was not affected, since a hub knows of that from its store.

**The same mistake elsewhere.** An epoch went by its number alone. If the authority abandoned a change of hubs, the kept branch could have an epoch of that number with other hubs. The abandoned columns
were then never replaced, and the audit of a peer threw `ArrayIndexOutOfBoundsException`. That was shown only in the rig.

**Fix.** A hub asks two questions of each column. If the replica lacks its records, there is a gap, whatever the epoch. And it is this hub's column only if its certificate holds under the present roster, and
gives this hub that root (`SampleContext.isAssigned`). A gap from before a forced change is rebuilt if it can be, and otherwise not reported, since that loss has been declared.

| On processes, with the runbook's forced change afterwards | Records back |
|---|---|
| A hub added, forks, wiped as soon as `submit` returns | All, in 34 s. Without the fix, five were still missing after 223 s |
| The same, wiped once all is coded again | All, in 61 s |
| A hub replaced, wiped during the hand-over | All, in 47 s |

**Not bugs.** Wiped hubs have the roster of their enrolment, and cannot use later columns until the forced change is submitted at each, as the runbook says. Retired hubs
are given no cells and cannot rebuild, so if all hubs are replaced, only full copies protect a stripe until it is coded again. The budget rests on those alone.

**Cost.** Checking `b + 1` signatures whenever a column is scrubbed, and one attempt a minute for a log that was given up, at a hub that still has a column of it.

**Tests.** `EarlierColumnsTest`. Five of its six cases failed without the fix, and the sixth holds that a declared loss stays quiet.
