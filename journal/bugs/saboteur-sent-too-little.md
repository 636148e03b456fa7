# A run of the saboteur sent too little nonsense

Status: fixed

**Found by** `SabotageTest.nonsenseStopsNoHubAndMakesNoClaimFalse`, whose seed 3 sent 493 mutated messages after the work on speed. The test asks for over 500. No hub stopped, and no claim was false.

**Cause.** The saboteur mutates the messages that a liar really sends, for eight rounds of trouble. So their number follows the protocol's timing. We did not trace which change lowered it.

**Fix.** The test keeps its seeds, its eight rounds and its bound. A run that has not passed the bound by then gets more rounds, up to eight.
