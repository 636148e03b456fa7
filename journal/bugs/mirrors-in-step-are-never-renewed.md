# Mirrors that are renewed at the same moment all fail

Status: fixed

**Found by** the script `mirrors-in-step-are-never-renewed`.

**How it shows.** Thirty units started together at one of four hubs, each with a mirror of 8,000 roads (3.3 MB). Their renewals all ended with "1 more hub must sign the same answers", and did so again each minute, though the hubs were idle in between. After three rounds most had no mirror. Two units had no trouble.

**Cause.** `Confirmer` gave an asking hub a quarter of a core, and served its requests in rotation. With thirty in hand, each was partly done when `EditionMaker.WAIT` ran out, and that work was lost. More hubs did not help, since `ConfirmationGatherer.widen` soon sent every request to every peer. `MirrorRenewer.renewIfDue` waits exactly one period, so the same crowd returned.

**Fix.** [The oldest request is finished first, and a hub waits while its peers work](../ending-long-confirmations.md). The renewer is unchanged, since a crowd now ends.

**Cost.** See that page.

**Test.** `ConfirmingTest.someOfACrowdOfLongRequestsAreFinished`, `longRequestsAllEndWhileOtherHubsAreAtWork` and `aShortListPassesLongOnes`, in virtual time. The script is right.
