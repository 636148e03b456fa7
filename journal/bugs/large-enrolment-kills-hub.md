# One change that enrols 99,000 units kills the hub

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** `muster roster submit` killed the hub with OutOfMemoryError.

**Cause.** `Ledger.append` folded a whole new roster for each run of 1,024 units, and let the old ones go only
after a sync with no write waiting.

**Fix.** The ledger keeps only the list of records for a written branch. It folds a branch once it is durable,
onward from the last fold, so the two share their units. It drops outgrown branches at each such sync, whatever
other writes wait, which also settles the lead that roster changes leak under load.

**Test.** `IntakeTest.aChangeThatComesAsManyRunsSharesTheUnitsBeforeIt`. Only the script shows the memory. The
script exits with 0 after the fix.

**Cost.** None.
