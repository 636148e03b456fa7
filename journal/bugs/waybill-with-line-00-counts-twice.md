# A waybill like WB-3/00 counts once for each form

Status: fixed

**Found by** a review of [the fix for zeros beside a supplier](zeros-beside-a-depot-swallow-delivery.md), which caused it.

**How it shows.** A form's `name` is `{waybill}/{line}`, and two forms have the answers `WB-3` and `00`. Both count, with no doubt. `import --name-by` refuses such a row, which 0.4.0 took.
`WB-3/00` as one answer is a name.

**Cause.** `00` is a placeholder unless another answer is all digits, and has four or more.

**Fix.** `WB-3` and `00` look just like the supplier `WH-2` with no waybill, whose two trucks must both count. So the right answer is a doubt, and [version 3](../third-query-version.md) has one, `unsure_name`.
From level 0.5 the gateway keeps such zeros in the name. Below it no hub would raise the doubt, so it names as before. A form that goes to gateways of both sorts is in doubt too.

**Tests.** `SubmissionsTest.twoFormsWhoseAnswersMayOrMayNotBeOneWaybillAreInDoubt`, and `waybills.txt`. This also ends the limit that two trucks under `000/100234` count as one in silence.

**Cost.** Two trucks from `Warehouse 2` with the waybill `000` and one amount used to count right. They now count once, in doubt. A reader of 0.4.1 is not told of that doubt.
