# A fresh read at a starved, cut-off hub outlasted its wait

Status: fixed

**Found by** the history checker, as five `refused_in_partition` in `island-lost.json` on four cores. Reads at `h4` got no answer before the reader's timeout.

**Cause.** A hub that cannot prove looks every 50 ms for the records that a reader has named. It took 50 ms off the wait for each look, however long the look had taken.
The looks of a few dozen readers also filled the one carrier of a hub with one core, so each took several times that. This is from the code and from the threads' CPU: the five reads were not traced one by one.

**Fix.** The wait goes by the time that the process has run. Looks are a quarter of the time waited apart, up to a second.

**Test.** None of its own. It takes a starved process, so only that scenario shows it.
