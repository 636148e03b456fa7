# A freed waybill number doubts its new owner's earlier amount

Status: fixed

**Found by** seed 800490 of the plot `STOCKTAKING` in `PhoneReportsModelTest`.

**How it showed.** A delivery took a number that another form had mistyped and mended. Edits moved it to another depot and back. The sum then had `name_conflict`.

**Cause.** The 0 that the first form left behind conflicts if any void add of that name has the counted amount. The second form's own earlier version is such an add.

**Fix.** The rule now looks only at the adds that led to that 0. It traces eight steps, so that a read stays bounded, and takes a longer chain for a conflict.
The rule on corrections of a moved amount uses the same walk, so a ninth correction no longer hides the move.

**Tests.** `PhoneReportsModelTest.aFreedNumberRaisesNoDoubtWhenItsOwnerIsMovedAndMovedBack`, and transcripts in `mended.txt`.

**Cost.** A freed number is in doubt if either of its deliveries has eight versions or more. A count ends the doubt.
