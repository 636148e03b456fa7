# Filling a gap added a counted ledger again

Status: fixed

**Found by** a tester, with the script `filled-gap-adds-counted-ledger`.

**How it showed.** A count covered a carried ledger. When the originals arrived, 600 became 1,200.

**Cause.** The carried sheet record became a spare copy, and its original was not covered, so the sheet had no version at the count.

**Fix.** In version 2, a count knew a sheet record if it covers any copy of it.

**Test.** `unseen.txt`.

**Cost.** The two versions of a query give different values here.
