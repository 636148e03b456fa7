# A restored unit's retries made each read of their key take seconds

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** 60,000 additions were retried on a second branch.

**Cause.** To find a branch's last counted record, the series was folded again for each outranked one.

**Fix.** The outranked positions are fetched once, and one fold leaves them out.

**Test.** Only the script shows the time, and it exits with 0. `IndexTest` checks the answers against the merge,
on random logs with such retries.

**Cost.** None.
