# A restored unit's retries made each read of their key take seconds

Status: fixed, but for the first read

Found by the independent test of readers at f41f734.

**How it showed.** 60,000 additions were retried on a second branch.

**Cause.** To find a branch's last counted record, the series was folded again for each outranked one.

**Fix.** The outranked positions are fetched once, and one fold leaves them out.

**Test.** Only the script shows the time, and it exits with 0. `IndexTest` checks the answers against the merge,
on random logs with such retries.

**Cost.** None.

## The first read

This part is open. The script takes the better of two reads, and the second is quick. On a very busy machine the first took 40 s and 10.2 s of the hub's CPU in 0.5, and 30 s and 6.7 s in 0.4.1, one run each.
It was not profiled, and has no test.
