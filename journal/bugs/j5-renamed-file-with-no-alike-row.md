# A renamed file in which no row is alike counts again

Status: not a bug

**Found by** the design of repeated imports.

**How it showed.** Admitted in the journal.

**Cause.** Such a file is, row for row, what the next day's deliveries would be.

**Where it stands.** No rule can tell the two apart from what the unit has. Refusing every second file of a kind
would make `--separate` a habit, which then guards nothing.

**Test.** `ImportTest.theNextDaysFileNeedsNoOption` holds the other side.
