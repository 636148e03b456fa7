# An unsaved record that is lost for good freezes a mirror

Status: open

**Found by** [a review of the manual's warnings](../warnings-that-look-like-faults.md).

**How it shows.** An edition has a record that was not yet saved. Its unit and the few hubs that held it are then destroyed. Every later edition "lacks records that the mirror has", so the depot sees no later closure until that unit is revoked. Answers do give their true age.

**Cause.** [A mirror never goes back](../mirrors.md#never-going-back), and has only one edition. It cannot tell a record that is lost from one that a liar leaves out.

**The fix, not made.** To give way after a time would let a liar undo an unsaved closure by waiting. The mirror could instead take the new edition and keep the old one beside it, and show a key as in doubt where the old one has a report that the new one lacks. Overrides would have to heed both.

**Test.** `MirrorModelTest.norDoesAnUnsavedRecordThatIsLostForGood`, expected to fail.
