# Records that were sent and lost wait on idle links

Status: open

**Found by** two tests in virtual time, when a change of the pacer reshuffled their timing. Other seeds of the first showed it with the old pacer too: one of four, against three of four with the new.

- `DamagedLinksTest.soItDoesWithThinUplinksAndUnitsThatMove`: an island heals. Two hubs then wait for receipts for 894 and 587 records for a minute, and send nothing. Their peers lack those records, and do not pull them, since nobody lists them.
- `FullUplinkTest.andWhileTheBranchThatItLeftIsTheLongerOne`: after a cut, the hub of a forked log sends nothing for seven seconds.
