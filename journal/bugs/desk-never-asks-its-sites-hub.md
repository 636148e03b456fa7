# A desk never asked the hub of its own site

Status: fixed

**Found by** [a trial of installing, keys and the desk](../trial-of-installing-keys-and-the-desk.md).

**How it showed.** A depot had a hub at a `lan:` address, and a cluster token that was made as the manual said. The site was cut off. That hub had a closure, and went on accepting the unit's records.
But the desk said that no hub answered, showed the mirror's "open", and let an override through with no tick.

**Cause.** A reader dials a hub on a LAN only as its `home`, and the token had none. The unit's own homes were not consulted.

**Fix.** If the file names no home, a unit's reads take the unit's own LAN hub for it: at the desk, in `decide`, `resolve` and `count`, for the mirror and for phones' lists.
To dial every LAN hub was no option, since many sites share one address, and a reader asks only a few.

**Test.** `HiddenHubsTest.aClusterTokenReadsTheHubOfItsUnitsSite`.
