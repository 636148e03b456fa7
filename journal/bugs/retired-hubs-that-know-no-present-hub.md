# Retired hubs are not told if every hub that they knew was retired too

Status: fixed

**Found by** the fixing of `forced-out-hubs-keep-saving`.

**How it showed.** All three hubs were replaced by force. Two came back, in reach of the new ones, and never heard.

**Cause.** A hub asks for the roster only where it is refused, and dials only hubs on its own roster. Present hubs did
not dial retired ones.

**Fix.** Every 5 s a present hub dials one former hub (`RosterExchange`), under the new ALPN name `muster/1/roster`, and
leaves one that answers alone for a minute. The caller is a stranger there, so it first shows the authority's head. Only
if the hub lacks that does it take records, each checked against the head as it comes (`RosterInbox`). It stores them
only if the caller serves on that roster. Without that last check, anyone with a change that was signed and never
submitted could fork the roster.

| Option | Why not |
|---|---|
| Only say "ask me", and let the retired hub dial back | It is enough that one of two hubs can dial, and a stranger could make a hub dial anywhere |
| Call only after a forced change | Disk images of hubs that were retired in the ordinary way have the same effect |
| Stop calling once a hub has been told | The image may be older than that |

**A mistake in the first version.** Any hub that served on its own roster called. So a new hub that was started before its change had been submitted
would have spread it through the hubs that it retires, past the checks of `submit`. Now only a hub that has settled in an epoch of its own calls
(`FormerHubsTest.aNewHubTellsNobodyOfAChangeThatHasNotTakenEffect`).

**What no fix can cover.** A hub at an address that the roster never gave it, which knows no present hub, shares no address with the cluster.

**Tests.** `OperatorTrustTest.soDoHubsThatKnowNoneOfThePresentOnes`, which was expected to fail until now, and
`FormerHubsTest.aRosterOfAnySizeIsTakenFromOneOfItsHubsAndFromNobodyElse`.

**Cost.** One attempt to connect for each hub every 5 s, for good, unless present hubs have the old addresses.
