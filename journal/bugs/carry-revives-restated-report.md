# A carry, or a 65th undo, brings back a report that another unit had superseded

Status: fixed

Kind: Wrong. **Found by** running the limits of [undo-revives-report-that-another-unit-withdrew](undo-revives-report-that-another-unit-withdrew.md) on real processes.

**How it showed.** u0 reports R1 open, u1 supersedes that, and u0 imports two sheets and undoes each. R1 has no value, which is right. After a `carry` it was open, with no
doubt. With no carry it was open after the 65th undo, in doubt for a read of the key and in none for a read of the kind.

**Cause.** A restatement followed its original only within one log, and for 64 links. The doubt that was to cover the rest looks only along one branch, and the new log lacks the original.

**Fix.** The rule has lost its conditions. An original may be of any unit, an excluded record still links two others, and a chain has no limit. `Originals` remembers each
link for the length of a query, in the merge and the index alike. `carry` makes a restatement name the copy of its original, as it does for `supersedes`.

**Options,** weighed on paper. Leaving the old id in a carried restatement breaks the chain at any link that no hub was sent. Asking for `--hub` at the 65th undo would refuse ordinary work.

**Cost.** A query holds an entry for each link that it follows. Only records that 0.3 wrote have links.

**Test.** `CarriedImportsTest.aReportThatUndosBroughtBackStillGoesWithItsOriginal`, `DoubtRulesTest.aRestatementGoesWithItsOriginalHoweverLongTheChain` and
`andAfterACarryThoughALinkIsExcluded` failed before. Both cases are right on real processes.
