# A waybill like WB-3/00 counts once for each form

Status: open

**Found by** a review of [the fix for zeros beside a supplier](zeros-beside-a-depot-swallow-delivery.md), which caused it.

**How it shows.** A form's `name` is `{waybill}/{line}`, and two forms have the answers `WB-3` and `00`. Both count, with no doubt. `import --name-by` refuses such a row, which 0.4.0 took.
`WB-3/00` as one answer is a name.

**Cause.** `00` is a placeholder unless another answer is all digits, and has four or more.

**Why it is open.** `WB-3` and `00` look just like the supplier `WH-2` with no waybill, whose two trucks must both count. So the right answer is a doubt.
That fix's entry weighs three ways to raise one, and none has been built.

**Test.** `SubmissionsTest.aWaybillWithLettersAndTheLine00CountsOnce`, which is expected to fail.
