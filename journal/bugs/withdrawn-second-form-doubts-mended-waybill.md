# A withdrawn second form puts a mended waybill in doubt

Status: open

**Found by** a tester's script of this name.

**How it shows.** A team sends two forms with one waybill and amount. It sets the second to 0, or moves it to another depot, and then mends the first one's number.
The sum is right, but it is in doubt as `entered_twice`, so `decide` says no go. The same happens if an office at the gateway's unit corrects the form's amount, the phone mends the number, and the office withdraws its correction with a 0.
Release 0.4.0 doubts none of the three. A count ends the doubt.

**Cause.** Since [each form at a unit is a writer](office-at-gateway-unit-counts-mended-delivery-twice.md), a 0 is left aside only by a later amount of the same form, and no longer by any of its unit.
Equal names and amounts make both forms one [delivery](../deliveries.md). So the second form's 0 tells of it under the old number, and disputes an amount that it never superseded.
The exemption for [an amount that was entered under its name](mend-after-office-withdrawal-doubts-agreed-waybill.md) does not apply, since a mended amount supersedes something.
The random stories of `TwoEditorsModelTest` have only one writer at each unit.

**To try.** Let a 0 dispute a mended amount only if it withdrew an earlier version of that amount which its own writer did not write. This has not been tried.
The rule is signed, so `Deliveries` in the merge, `DeliveryVersions` at the hub, `checker/merge/deliveries.mjs` and [the queries](../../spec/doubts.md#deliveries) must change together. Once it is released, that takes a new version.

Take care with the office. One that corrects a delivery and then withdraws all of it, without seeing the phone's edit, also supersedes only its own record, and must still raise a doubt.
At one unit, the order in the log may tell the two apart. First give the model a second form, and an office at the phone's unit.

**Tests.** In `TwoEditorsModelTest`, `norDoesItOnceASecondFormIsSetToZero`, `norOnceASecondFormHasMoved` and `norOnceAnOfficeAtItsUnitWithdrawsItsCorrection` are expected to fail.
Each has the right sum, and fails on the doubt. `aFormThatMendsItsNumberLeavesNoDoubt` is their control.
