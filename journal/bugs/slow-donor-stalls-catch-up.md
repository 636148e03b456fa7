# One slow donor stalls a catch-up, though fast peers have the records

Status: fixed

A lead from an independent test of links, reproduced in the timed simulator.

**How it showed.** A hub on 20 Mbit/s lacks one long log, and its path to one of four donors is thin. Its link stood idle for a minute or more at a time.

**Cause.** The wait for [an answer that is still arriving](thin-rejoin-stalls.md) was made for a hub whose own link is thin, and could not tell that from a thin donor.
It grew fourfold for each pull that it gave up, so a donor's second pull was awaited for 60 s. That pull filled the window, and nobody else was asked.
A late answer then made the hub more patient with everybody.

**Fix.** `PullPatience` gives a pull up once another donor that lists the records stands idle, and has delivered over four times what all donors now do together.
That delivery must be newer than the pull. An older measure would not do: after the hub's own link had faded, each idle donor in turn would be asked for a copy.
The late answer of a donor that was outrun is stored, but moves no window and ends no rest.

| Seconds to catch up | Thin path | Before | After | With no thin path |
|---|---|---|---|---|
| 20,000 records of 1 kB | 32 kbit/s | 70.9 | 16.4 | 11.2 |
| The same, another seed | 128 kbit/s | 60.6 | 18.6 | |
| 100,000 | 32 kbit/s | Not in 200 | 54.4 | |
| 60 of 300 kB | 128 kbit/s | 40.0 | 15.3 | |

**Cost.** What was given up still crosses the thin path.

**Test.** `DamagedLinksTest.aDonorBehindAThinPathHoldsUpNoCatchUp`. All three cases fail without the fix. It was not run on real hubs.
