# An earlier key's 0 disputed a delivery that came back

Status: fixed

**Found by** `SubmissionsTest.anEditReplacesWhatEachEarlierKeyOfItsUnitWrote`, once the merge had the rule on [deliveries](../deliveries.md). No release had the bug.

**How it showed.** An edit moved a delivery away, and the unit got a new key. A later edit brought it back under another number, and the right sum had `entered_twice`.

**Cause.** The old key's 0 passed for another unit's last word on that delivery.

**Fix.** An amount supersedes the zeros that its form has on that key from earlier keys, carried or not.

**Tests.** That test, now with ten seeds, and `aCarriedDeliveryMayComeBackUnderAnotherNumber`.

**Cost.** A count that saw such a 0 takes the amount in, as it does when that comes back under its old number.
