# A waiting count buried a newer one

**Found by** the script `waiting-count-buries-newer-count`.

**How it showed.** A count waited for a frozen hub, and then covered a count that was made meanwhile.

**Cause.** The counter listed the bad records of its wait, and ignored all others.

**Fix.** `ReadWait` lists the good ones: plain additions, second entries, and a count that agrees. Any other refuses.

**Test.** `CounterTest.aWaitingCountBuriesNoNewerOneThatDiffers`. `DepotModelTest.aCountThatWaitsForItsHubSwallowsNothing` plays it too.

**Cost.** The command must be given again.
