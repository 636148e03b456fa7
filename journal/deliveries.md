# The versions of a delivery belong together

Three rules each caught one way in which two writers could change a delivery without seeing each other: two corrections of one add, a void add with the counted amount, and a correction of a moved add.
Each looked one step or eight steps from one record, so [one more edit](bugs/twice-edited-corrected-delivery-counts-at-both-depots.md), or [a withdrawal in place of a correction](bugs/mended-waybill-revives-moved-delivery.md), lost the doubt.

Version 2 of [the queries](../spec/doubts.md#deliveries) now groups a sum's adds into deliveries, by supersession and by equal names and amounts, at any distance. Two rules replace the three:

- A 0 under a mended number gives way only to another delivery.
- An amount is in doubt while some writer's last word on its delivery has only other names.

| Idea | Result |
|---|---|
| Doubt an add that supersedes one which another unit superseded with 0 | It is lost at the next edit, and misses an office that corrects an entry of its own |
| Trace eight steps, and take a longer chain for a conflict | This was built first. It still missed a correction of an earlier version than the one that moved |
| Doubt any two names in one delivery | A unit may split a load on purpose, and a form at two gateways has each name twice |
| Let any 0 speak | The 0 that a gateway leaves under a mended number would dispute the office's next mending |
| Let a 0 speak after its unit has given an amount again | Seed 18 of the phones' model: a delivery moved away and back, and the office then renamed it |

**The model.** `TwoEditorsModelTest` has a phone and an office correct, rename, move and withdraw one delivery. If they do not see each other, the sum must be what both say, or in doubt. If they take turns, there must be no doubt.

**Cost.** A hub reads all the versions of a delivery that has been renamed, and keeps the verdict until one of them changes. The rule looks at one sum, so [the key that a delivery moves to](bugs/moved-delivery-outlives-another-units-change.md) is not told.
