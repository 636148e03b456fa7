# A freed waybill number doubts its new owner's earlier amount

Status: fixed

**Found by** seed 800490 of the plot `STOCKTAKING` in `PhoneReportsModelTest`.

**How it showed.** A delivery took a number that another form had mistyped and mended. Edits moved it to another depot and back. The sum then had `name_conflict`.

**Cause.** The 0 that the first form left behind conflicts if any void add of that name has the counted amount. The second form's own earlier version is such an add.

**Fix.** The 0 now conflicts only with an add of its own [delivery](../deliveries.md).

**Tests.** `PhoneReportsModelTest.aFreedNumberRaisesNoDoubtWhenItsOwnerIsMovedAndMovedBack`, and transcripts in `mended.txt`.
