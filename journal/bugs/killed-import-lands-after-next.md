# A killed import's rows land after the next import has looked for them

Status: fixed

Kind: Wrong. Found as a lead by the independent test of the fixes to units and imports at 7272d48.

**How it showed.** An import of 3,000,000 rows through a running unit was killed while the unit appended them. The file was
corrected and imported at once. That should be refused as a version of the first. Both were queued, 3,000,001 records.

**Cause.** The second command read the log while the append was under way, saw no row, and dropped the first one's note as that of
an import which never began.

**Fix.** A command that asks where the log ends waits for an append that is under way. The unit also drops a command's records if
the command has gone before their append begins.

**Test.** `UnitServerTest.theEndOfTheLogIncludesAnAppendThatIsUnderWay` and
`recordsAreDroppedIfTheirCommandIsGoneBeforeTheyAreAppended`. Each was seen to fail without its half. On the real programs, the
second import is now refused.

**Cost.** `decide` and `resolve` wait for another's append before they read, where they used to wait for it before they wrote.
