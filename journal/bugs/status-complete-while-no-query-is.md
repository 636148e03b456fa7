# `status` says `complete` while the index is rebuilt

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** Every query was provisional meanwhile.

**Cause.** It labelled the newest proof, and a query the one that the index had reached.

**Fix.** While the index is too far behind to be waited for, `status` labels what a query would get. Writing the test showed a second case: an index
that cannot be opened is out of reach however few records it lacks.

**Test.** `IndexStatusTest`, which failed without the fix, has that case. Only the script has a backlog of over half a million records.
The script `status-complete-while-no-query-is` now exits with 0.

## Again on a slow machine

**Found by** the same script on 0.5, on a machine with several times more work than cores.

**How it showed.** `status` said `complete` for the last 70 s of a rebuild, while 14 queries in a row waited 5 s each and were provisional. An upgrade goes on to the next hub at that word.

**Cause.** A backlog of up to 500,000 records was taken to be within a query's wait. That holds only on a quick machine. Release 0.4.1 has the same rule.

**Fix.** An index that has been opened or erased is out of reach until it has first caught up, however little it lacks. A query still waits as before.
Having `status` wait for the index was not tried, since each scrape would then make a hub index while it gives way to a catch-up.

**Test.** `RocksIndexTest.aRebuildIsOutOfReachUntilItsLastRecord`.

**Cost.** After a start, `status` is provisional while the index replays its last records, although a query would wait for them.
A backlog that builds up later is still judged by its size alone.
