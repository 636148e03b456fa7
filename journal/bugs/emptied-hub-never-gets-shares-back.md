# An emptied hub did not take its saved shares back

Status: fixed

Found by the script `saved/emptied-hub-never-gets-shares-back`, of the independent check of bce50d03.

**How it showed.** Once a unit had used its part of the disks, hubs were emptied one at a time. Each stopped refilling with much room free, and saved photos were lost.

**Cause.** Repair was held to the unit's limit, which sinks as records grow, and so was below what had been saved.

**Fix.** A hub that is over a unit's limit says so. If the file is short of `Q` shares, the offer is repeated as a restoring one, which need only leave 40 MiB free. [Room for saved shares](../room-for-saved-shares.md) has the options.

**Test.** `ShareDiskFaultsTest.emptiedHubsTakeSavedSharesBackBeyondTheUnitsLimit`, and `oneRoomyHubDoesNotLetNewFilesPastTheLimitsOfTheOthers` for the limit itself. `aStatusCountsMoreSharesThanSaveTheFile` covers a lead: the status stopped counting at `Q`, so it could not show that a hub had its share back. `AttachmentsTest.sharesOutliveTheReplacementOfEveryHub` holds shares back by leaving too little room for them, which is now 40 MiB and was 64.

**Cost.** Two new messages, sent only to hubs that have shown that they know them. A status waits up to 250 ms for the last hubs.
