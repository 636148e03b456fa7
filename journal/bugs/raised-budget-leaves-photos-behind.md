# A larger `f` was called handed over before files were coded for it

Status: fixed

Found by the script `saved/raised-budget-leaves-photos-behind`, of the independent check of bce50d03.

**How it showed.** A cluster grew from 3 hubs to 7 with `f` = 3. `submit` said `handed_over`, the first three were lost, and the attachments with them.

**Cause.** Only retired hubs were waited for, and there were none.

**Fix.** The hubs that stay must give their word too. They no longer rest between pages while it is awaited. See [the hand-over of shares](../hand-over-of-shares.md).

**Test.** `ShareHandOverTest.aRaisedBudgetWaitsUntilFilesAreCodedAgain`. `ShareHandOverFaultsTest` changes `f` at random.

**Cost.** Whatever kept a file from being coded again would now block the hand-over, so two such things are mended with it. A checker no longer needs the record that first named the file, if an earlier coding is certified (`aFileIsCodedAgainAlthoughItsFirstRecordIsLost`). And a file is coded again when a keeper is down and other hubs could stand in (`aKeeperThatIsDownDoesNotHoldUpAHandOverThatOthersCanFinish`).
