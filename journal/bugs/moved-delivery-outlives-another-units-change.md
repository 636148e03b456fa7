# A delivery that is moved to another key outlives another unit's change

Status: open

**Found by** the design of the rule on [deliveries](../deliveries.md), and a tester's matrix of 156 pairs of changes.

**How it shows.** The office withdraws a delivery, or moves it to a second depot. A phone, which has not seen that, moves it to a third. The third depot counts it with no doubt.
The first depot is right, or in doubt.

**Cause.** A delivery is traced within one sum. At the first depot both writers say 0, and the third has only the phone's add.

**To try.** Trace it across keys. A record on one key would then change the doubts of another that it does not name, which feeds and audits would have to follow.
An office that moves it to the same depot, as the manual says, must raise no doubt. This has not been tried.

**Test.** `TwoEditorsModelTest.theDoubtFollowsADeliveryToAnotherKey`, which is expected to fail.
