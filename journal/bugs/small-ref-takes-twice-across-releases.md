# Dispatchers of two releases took twice for one ref, with no doubt

**Found by** a tester's script, `small-ref-takes-twice-across-releases`.

**How it showed.** A unit of 0.4.0 and a new one both took for `Truck-17`. The sum had no doubt, and the old unit's cancellation put back one take without naming the other.

**Cause.** [The fix for two spellings](look-alike-ref-at-two-units-takes-twice-unseen.md) changed the request id of every take whose ref has a small letter. Hubs pair takes by that id.

**Fix.** The id is again that of 0.4.0. The id in capitals is now the take's name, which hubs of both releases already compare with ids and with other names.
Equal names would count once with no doubt, so the case of the name's letters follows the unit's id. That is about 30 bits.

| Other option | Why not |
|---|---|
| Use the old id if the hub shows such a take | It misses an old unit that takes second, and two takes at once |
| Use the spelling that the hub shows | It misses two takes at once, and an override with no hub |
| Put the fold in a tag, with a new merge rule | A record with a tag needs the right to supersede |

**Tests.** `RefsTest.soDoThoseOfAnEarlierReleaseAndOfThisOne`, and the two beside it.

**Cost.** Such a take has a name of 86 bytes. Two units' takes on one key under such a ref are in doubt even if their amounts differ.
As in 0.4.0, two spellings [are not always paired](cancelled-ref-in-other-spelling-raises-no-doubt.md).
