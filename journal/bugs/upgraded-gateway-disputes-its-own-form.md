# An upgraded gateway disputes its own form

Status: open

**Found by** a tester's script of this name.

**How it shows.** A form goes to a gateway of 0.4.0 and to a newer one, and its waybill's number is mended at both. The old gateway is then upgraded, and an edit of the amount or number goes to both.
The sum is right, but it is in doubt as `entered_twice`, so `decide` says no go. There is no doubt in release 0.4.0, or if the old gateway stays as it is. A count ends the doubt.

**Cause.** Since [the writers at one unit are told apart](office-at-gateway-unit-counts-mended-delivery-twice.md), one form is two writers: its phone before the upgrade, and the form after it (`FormLine.writerOf`).
The new writer supersedes the old one's amount, but the old one's 0 under the mistyped number stays live. So the old writer tells of the [delivery](../deliveries.md) only under that number.
The 0 is not left aside as part of a renaming, because the mended amount of 0.4.0 supersedes nothing. The other gateway's mended amount joins both numbers into one delivery.

**To try.** Take a phone's writer for the form that supersedes its amount at the same unit. This has not been tried. One phone has many forms, so that must hold only within one delivery.
The rule is signed, so `Deliveries` in the merge, `DeliveryVersions` at the hub, `checker/merge/deliveries.mjs` and [the queries](../../spec/doubts.md#deliveries) must change together. Once it is released, that takes a new version.
[A withdrawn second form](withdrawn-second-form-doubts-mended-waybill.md) raises a like doubt, and one change may end both.

**Test.** `TwoEditorsModelTest.soDoTheyOnceTheOldOneIsUpgraded` is expected to fail. It has the right sum, and fails on the doubt. `gatewaysOfTwoReleasesAgreeOnAnEditOfAMendedForm` is its control.
