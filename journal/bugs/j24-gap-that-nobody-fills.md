# After a gap that nobody can fill, a unit never saves again under its key

Status: fixed

Found by the repo's own journal.

**How it showed.** New records stay `accepted`.

**Cause.** A log has no holes: a receipt covers every earlier record, and a proof covers a whole prefix.

**The attempt.** In the simulator, the unit went back to the start of the gap and wrote its record of 4 again. It was saved at once, and
the sum was 4. Then a backup with the lost 1, 2 and 3 was ingested. The hubs joined it to the first copy of the record, which they had
kept beyond the gap, and the sum was 14 in place of 10.

**Why the rules of 0.3 allowed no fix.** Take a record that the unit has signed beyond the gap, and sent. To be saved, it must either be vouched for
where it is, or be written again elsewhere.

- A hub that vouched for it where it is would claim a prefix that it lacks, against claim 1.
- If it is written again, the first copy counts too as soon as the gap is filled. Nobody can take that copy back, since a hub that is out
  of reach may hold it. And a gap that will never be filled looks, to the unit and to every hub, like one whose backup comes tomorrow.

So someone must rule that the first copy never counts. Only the authority may, a revocation is that ruling, and a revoked key writes no
more: see [forced changes](../forced-changes.md). No queued record is lost: `carry` moves them to a new key, and `flush` says when that
is needed.

**What a new rule could do.** A second reading found one way round that argument. A record that is written again could name its first copy, and a new rule
of the merge could count only one of the two, as it does for a request id. It was not built. It changes what every sum means, so it needs a new version of every query
and of the index, and a hub or checker of 0.2 would count both copies. It would turn this stop into a wrong answer there, to spare one `carry`.

**What kind of bug it is.** A stop, as [the manual](../../docs/reference/cluster.md#a-gap-in-a-log) describes it. No record is lost, and no answer is wrong.

**Fix.** Version 2 has that rule. `muster carry UNITDIR` [writes the records again](../copies.md#under-the-same-key) from the gap, under the same key.

**Test.** `RewriteTest.pastAGapThatNobodyFillsAndItsRecordsCountOnceIfSomebodyDoes`, and `CarryTest.recordsThatAreWrittenAgainFromAGapCountOnceWhenItIsFilled`.
`DeclaredLossTest.aRecordThatIsWrittenAgainAsNoCopyCountsTwiceOnceTheGapIsFilled` is the first attempt.
