# A mirror of other keys stopped an override

Status: fixed

**Found by** [a trial of overrides](../trial-of-overrides-and-cancellations.md), with the script `mirror-of-other-keys-stops-override`.

**How it showed.** A depot's last decision showed 1,040 of rice and an open road. It kept a mirror of bridges only. With no hub, that mirror "spoke against" a take of 100 and against the road, by the depot's own delivery of 50 and its own closure, long since resolved.

**Cause.** The mirror was a sighting of every key. Outside its scope it showed nothing, so the unit's own records were judged alone. No decision could outdate it, since it was renewed more often.

**Fix.** A sighting that would not show all of a key is a *glimpse*. What it shows can stop a truck, and what it lacks means nothing.

**Cost.** None.

**Test.** `OverrideModelTest.aMirrorOfOtherKeysSaysNothing`.
