# A change was published that the remaining hubs could not take over

Status: fixed

Found by the script `service/retiring-a-hub-stops-saving-for-good`, of the independent check of bce50d03.

**How it showed.** Of five hubs one was destroyed and another retired. Both commands exited with 0, and saving stopped until a loss was declared.

**Cause.** `SubmissionCheck` counted the working hubs of every epoch but the last.

**Fix.** The hubs that stay and work, with the new ones, must reach the new `W` and `R`. If the same file turns a release on, only upgraded hubs count. This also covers a change of the budget alone.

**Test.** `OperatorTrustTest.aChangeThatLeavesTooFewWorkingHubsIsNotSubmitted`. Tests that set the scene by lowering `f` with a hub down, which stops proving, now stop that hub after the change. Their assertions are unchanged.

**Cost.** A hub that is down only for the moment delays such a change.
