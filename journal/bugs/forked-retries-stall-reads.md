# A restored unit's retries made each read of their key take seconds

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** 60,000 additions were retried on a second branch.

**Cause.** To find a branch's last counted record, the series was folded again for each outranked one.

**Fix.** The outranked positions are fetched once, and one fold leaves them out.

**Test.** Only the script shows the time, and it exits with 0. `IndexTest` checks the answers against the merge,
on random logs with such retries.

**Cost.** None.

## The first read

The script takes the better of two reads. On a very busy machine the first took 10.2 s of the hub's CPU in 0.5, and later 3.2 s beside the read-ahead's own share.

**Cause.** A profile showed three fifths of that in the search for loads that were entered twice. Each retry shares its id with its original, so the index noted that this doubt was possible, and the search read every record.

**Fix.** Two branches' first uses of one id never stand together, so they no longer count as a possible doubt. An index that was built before keeps its note until it is rebuilt.

**What is left.** Each such record is still judged once, from the index alone, and that is kept for later reads. It holds up no other read.

**Test.** `BoundedReadsTest.theFirstReadOfARestoredUnitsRetriesReadsNoneOfThem`.
