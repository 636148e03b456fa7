# Retired hubs are not told if every hub that they knew was retired too

Status: open

**Found by** the fixing of `forced-out-hubs-keep-saving`.

**How it showed.** Not run before its test was written. A hub asks for the roster only where it is refused, and
dials only hubs on its own roster.

**Cause.** Present hubs do not dial retired ones.

**Where it stands.** Present hubs would have to dial them now and then, and push the roster. Not tried. Until then
the operator submits the roster to a hub that returns.

**Test.** `OperatorTrustTest.soDoHubsThatKnowNoneOfThePresentOnes`, expected to fail.
