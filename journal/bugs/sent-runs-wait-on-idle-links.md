# Records that were sent and lost wait on idle links

Status: fixed

**Found by** two tests in virtual time, when a change of the pacer reshuffled their timing. Other seeds of the first showed it with the old pacer too: one of four, against three of four with the new.

- `DamagedLinksTest.soItDoesWithThinUplinksAndUnitsThatMove`: an island heals. Two hubs then wait for receipts for 894 and 587 records for a minute, and send nothing. Their peers lack those records, and do not pull them, since nobody lists them.
- `FullUplinkTest.andWhileTheBranchThatItLeftIsTheLongerOne`: after a cut, the hub of a forked log sends nothing for seven seconds.

**Cause.** The records had not been sent at all. A window is spread over a round, and what passed a full window, or was far larger than it, ran up a debt of up to a minute in that pace.
The reason `receipts` was wrong too: it was given whenever the window had room.

**Fix.** The debt ends half a round ahead, and a log with nothing in flight says `turn`. `SaveWindowTest.aRecordFarLargerThanTheWindowHoldsUpTheNextOnlyUntilItHasArrived` has the rule.
