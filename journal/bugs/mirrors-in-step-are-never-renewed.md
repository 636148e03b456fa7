# Mirrors that are renewed at the same moment all fail

Status: open

**Found by** the script `mirrors-in-step-are-never-renewed`.

**How it shows.** Thirty units started together at one of four hubs, each with a mirror of 8,000 roads (3.3 MB). Their renewals all ended with "1 more hub must sign the same answers", and did so again each minute, though the hubs were idle in between. After three rounds most had no mirror. Two units had no trouble.

**Cause.** `Confirmer` gives an asking hub a quarter of a core, and serves its requests in rotation. With thirty in hand, each is partly done when `EditionMaker.WAIT` runs out, and that work is lost. More hubs do not help, since `ConfirmationGatherer.widen` soon sends every request to every peer. `MirrorRenewer.renewIfDue` waits exactly one period, so the same crowd returns.

**Test.** `ConfirmingTest.someOfACrowdOfLongRequestsAreFinished` is expected to fail. It shows the rotation. The renewer's fixed period has no test.
