# With no hub, an override cannot see another unit's waybill

Status: open

**Found by** `OverrideModelTest`, which leaves the case out.

**How it shows.** Another unit enters WB-1 as 500, and the depot sees that sum. With no hub the depot enters WB-1 as 50. An override takes 500, though the merge keeps one amount, in doubt, and it may be the 50. Nor can the depot see two changes to its own records, by other units, that exactly cancel out.

**Cause.** A signed sum has a total for each unit, and no names. The depot holds the same bytes whether the other waybill is WB-1 or WB-2, and with WB-2 the take is right. So no rule at the unit can tell them apart.

**What a fix would take.** Names in every mirror and decision, which changes what hubs sign and grows with the key's history. Or a refusal of every take after any named delivery to a shared sum. The audit finds such an override once the cut has healed.

**Test.** `OverrideTest.norToEnterAWaybillThatAnotherUnitHasWithMore`, which is expected to fail.
