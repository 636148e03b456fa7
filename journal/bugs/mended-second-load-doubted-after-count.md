# A second load that was mistyped as a counted one stays in doubt

Status: fixed

**Found by** a tester's script, `mended-second-load-doubted-after-count`, in three runs of three.

**How it shows.** A phone reports 100 as `WB-1`, and the shelf is counted. A second load of 50 is mistyped as `WB-1`, and an edit mends it to `WB-2`.
The sum is 150, which is right, but it has a needless `crossed_count`, so `decide` says no go.
This came with [mended waybills](../mended-waybills.md). Release bce50d03 gives 150 with no doubt.

**Cause.** `SubmissionRecords.linkToHeir` has `WB-2` supersede the second record of `WB-1`. The rule for what is plainly new (`FactsAtCount.isPlainlyNew`) follows names, not records.
The count took in the name `WB-1`, though the superseded record was neither covered nor late.
`PhoneStory` cannot see it, since `checkSum` allows any `crossed_count` on a form that came after the count.

**Fix.** Version 2 of [the queries](../../spec/doubts.md#adds-that-a-count-did-not-see) knows a second load: an add that corrects nothing, that no count names, and whose amount is not that of any namesake which the count may have seen.
Whatever supersedes it does not cross the count for that. The older rule on corrections of what a count takes in needed the same exception.

**Tests.** `EditedDeliveriesTest.aLoadThatWasMistypedAsACountedOneAddsToTheCount`, and four transcripts in `mended.txt`. One of them had expected the doubt.

**Cost.** The doubt stays if the two loads have one amount, or if the mistyped one was corrected before its number was mended. It may then be the counted load.
