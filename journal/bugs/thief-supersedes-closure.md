# A thief's record supersedes a closure, and the road gets a go

Status: fixed

**Found by** the independent test of dispatch at f41f734.

**How it showed.** The hubs lacked the cut-off of the revocation.

**Cause.** Only the authors of the remaining candidates were checked.

**First fix.** A key with an overruled report gave no go while any cut-off was lacking. That blocked honest
resolutions too. It missed a thief who withdrew the stolen unit's own closure, or superseded the records of a
doubt.

**Fix.** In a Doubts query, a unit whose cut-off is lacking supersedes nothing, and each last word that only it
supersedes is a doubt. So readers of the key are told too, and `resolve` by another unit ends it. `decide` also
refuses a key with a look-alike sum in which that unit has a part, since a thief could have brought it to zero.

**Test.** `OwnRecordsTest.aClosureThatAThiefMayHaveSupersededGivesNoGo` and
`DoubtRulesTest.whatAThiefMayHaveWithdrawnIsInDoubtWhileTheCutOffIsLacking`. Both fail with the first fix alone.
The script exits with 0.

**Cost.** What the stolen unit had honestly settled is in doubt again until the cut-off arrives or is corrected.
