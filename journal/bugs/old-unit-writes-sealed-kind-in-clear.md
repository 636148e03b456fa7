# A unit of an earlier release wrote a sealed kind in the clear

**Found by** a review of the manual's limits.

**How it showed.** A unit of 0.3 passes over protections, and one of 0.4.0 sends what it queued before it heard of one. Hubs stored those names for good, and only raised an alert.

**Cause.** A hub must store whatever another hub may have saved, and no exception was made for a record that comes straight from its unit.

**Fix.** `UnitSocket` refuses a batch with such a record if the unit's certificate names one of those releases. The record stays queued, and the upgraded unit encrypts it.
An answer to a fill is let through, since hubs have taken its records before.

| Other option | Why not |
|---|---|
| Refuse to seal while a unit of 0.3 is seen | All other units would go on writing in the clear, and a unit that is away is not seen |
| Refuse plain records from every unit | A new unit sends one only if it has left already or cannot be encrypted, and nothing would free its log |

**Test.** The last of `launch/upgrade/level.test.mjs`, with a real unit of 0.3.

**Cost.** That batch and the unit's later reports wait for the upgrade. Its writer is told so, and readers see it as silent after 95 s. This was once thought too high a price, but a delay ends and a leak does not.
An import of 0.3 still cannot be encrypted, since the merge reads it.
