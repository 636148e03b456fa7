# One mend in a long ledger put other keys in doubt

**Found by** a review of changed tests. `aLongLedgerIsInDoubtOnlyOnTheKeyThatWasMended` had been given waybills so that it would pass. No release has the bug.

**How it showed.** In a ledger of 3,000 rows with no waybills, mending or removing one of many equal rows gave them all new names and the oldest time.

**Cause.** The comparison counted equal rows, and did not look at where they stood.

**Fix.** `LedgerEdits` places each edit between runs of 16 unchanged rows. [Rows with no name](../rows-with-no-name.md) says when it gives up.

**Test.** That test, as 0.4.0 had it, and `editsAmongEqualRowsLeaveEachSumRightOrInDoubt`.

**Cost.** Two more passes over a ledger that has not only grown.
