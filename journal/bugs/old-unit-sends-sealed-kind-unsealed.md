# Hubs took an unsealed record of a sealed kind from a unit of 0.4.0

**Found by** a test of [the refusal of plain records](old-unit-writes-sealed-kind-in-clear.md), with the script `old-unit-sends-sealed-kind-unsealed`.

**How it showed.** A unit of 0.4.0 queued a name while its kind was erasable, and the kind was then sealed. Hubs took the record with no alert, and opened it for any token.
They also took a field that was no longer clear, and a record that a dropped reader could open.

**Cause.** `UnitSocket` asked only whether a record was encrypted at all.

**Fix.** It asks `Exposure.showsTooMuch`, which covers those three cases too. The record stays queued, and the upgraded unit protects it.

| Other option | Why not |
|---|---|
| Refuse every key that the hub does not know, as a unit does | A hub that has not heard of a rotation would refuse right records. So it takes such a key from a unit whose roster is longer than its own |

**Test.** Three tests of `launch/upgrade/protected.test.mjs`, with real units of 0.4.0.

**Cost.** A unit of 0.4.0 that sends such a record, even one that was on its way during the change, waits for its upgrade.
A hub that has not heard that a field is now clear refuses that field from such a unit until it hears.
