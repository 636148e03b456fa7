# A renamed unit lost its district's hub

Status: fixed

**Found by** [a trial of the roster's fixes](../trial-of-recovery-and-guards.md), with a script of this name.

**How it showed.** A unit was given a district's hub and a public one as its homes. After the public one had retired, a rename left it with public hubs alone.

**Cause.** [An earlier fix](replaced-laptop-loses-its-district-hub.md) dealt all homes anew if any one had retired. A replaced device took the same path.

**Fix.** Only a home that has retired is replaced, in its place.

**Cost.** None.

**Test.** `SigningTest.aRenamedUnitKeepsItsDistrictsHubThoughAnotherHomeHasRetired`.
