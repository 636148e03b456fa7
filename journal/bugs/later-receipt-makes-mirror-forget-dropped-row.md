# A later receipt made a mirror forget that a ledger's row was dropped

Status: open in part

**Found by** the script `later-receipt-makes-mirror-forget-dropped-row`.

**How it showed.** One unit's version of a ledger dropped another's load of 500. The mirror showed that, unsaved, and the hub was lost. When the other unit entered 1 more, the mirror showed 511 with no doubt, and an override took 100. It came with [the fix for frozen mirrors](lost-unsaved-record-freezes-mirror.md), and was in no release.

**Cause.** A lost withdrawal shows only by what stands again. A part of a sum counted as revived only while its last record was within the old edition, so any later record hid it.

**Fix.** While a log is shorter than the old edition's, every part that has changed is in doubt, unless its unit had no records then. Comparing the growth of a part's count with that of its log was not built, since it misses a busy unit.

**Cost.** An edition does not say whether the missing records withdraw anything. So until they come or their unit is revoked, sums that ordinary work has changed are in doubt too, and an override takes no more than the old edition allows unless it names the term. An old edition that changes nothing at the first renewal is still dropped, so later work raises no doubt.

**Open.** If the unit that withdrew the row is also restored, and its log regains its size with other records, the doubt on such a part ends. That looks just like the withdrawal sent again. It needs the same proof as [the other open case](restored-unit-makes-mirror-forget-closure.md).

**Tests.** `MirrorLossTest.aLaterReceiptDoesNotHideALostWithdrawal`, with the receipt before and after the first renewal. `norDoesItOnceTheWithdrawingUnitIsRestored` is expected to fail.
