# A delivery that is corrected and then moved counts at both depots

Status: open

**Found by** a tester's script, `corrected-then-moved-delivery-counts-at-both-depots`, in three runs of three. It takes no fault.

**How it shows.** A phone reports a delivery of 100, and the office corrects it to 90. The phone's edit then moves it to another depot.
It counts at both with no doubt, and a take from the empty depot is a go.
This came with [mended waybills](../mended-waybills.md), so no release has it. Release bce50d03 gives 0 with `name_conflict` at the first depot.

**Cause.** The edit writes 0 at the first depot. That 0 gives way (`Verdicts.isLeftBehind`), so the office's 90 holds the waybill's name.
`RecordDoubts.NameConflict` then raises a doubt only if a void add has the holder's amount, and the void one has 100.
`entered_twice` looks only within one sum. The merge and the JavaScript checker have the same rule.
`PhoneStory` missed it because it never edits the goods of a form that the office has corrected.

**A second case, seen once.** Two teams report water under one waybill, as 100 and 250. The first team's edit drops the water and lists rice.
`SubmissionRecords.linkToHeir` takes the rice for the same goods, so the 0 gives way, and the water is 250 with no doubt. The release has `name_conflict`.

**Likely fix, not tried.** A holder that supersedes the very add which the 0 supersedes, even by several steps, is the same delivery and not the number's true owner.
That should be a conflict, in the merge, the index and the checker. The second case needs more: an amount of another item should not free the name.

**Test.** `EditedDeliveriesTest.aCorrectionIsInDoubtOnceItsDeliveryHasMoved`, which is expected to fail. It asks the merge, not a hub's index. The second case has no test yet.
