# A second load that was mistyped as a counted one stays in doubt

Status: open

**Found by** a tester's script, `mended-second-load-doubted-after-count`, in three runs of three.

**How it shows.** A phone reports 100 as `WB-1`, and the shelf is counted. A second load of 50 is mistyped as `WB-1`, and an edit mends it to `WB-2`.
The sum is 150, which is right, but it has a needless `crossed_count`, so `decide` says no go.
This came with [mended waybills](../mended-waybills.md). Release bce50d03 gives 150 with no doubt.

**Cause.** `SubmissionRecords.linkToHeir` has `WB-2` supersede the second record of `WB-1`. The rule for what is plainly new (`FactsAtCount.isPlainlyNew`) follows names, not records.
The count took in the name `WB-1`, though the superseded record was neither covered nor late.
`PhoneStory` cannot see it, since `checkSum` allows any `crossed_count` on a form that came after the count.

**Likely fix, not tried.** When it follows a renaming, the rule should ask whether the count may have seen the superseded record, and not just its name. That goes for the merge, the index and the JavaScript checker.
A second entry of the counted load, with its amount, must still be in doubt when it is renamed. `checkSum` should be made stricter first.

**Test.** `EditedDeliveriesTest.aLoadThatWasMistypedAsACountedOneAddsToTheCount`, which is expected to fail. It asks the merge, not a hub's index.
