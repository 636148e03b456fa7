# On a slow link, a sealed kind is written in the clear

**Found by** the script `privacy/slow-link-writes-sealed-kind-in-clear`.

**How it showed.** At 64 kbit/s, `append` wrote a name in the clear while the roster that sealed its kind was still arriving, and said `saved`.

**Cause.** The first append waited 5 s for a hub, and took the end of that time for being offline.

**Fix.** Each append waits while `UnitNode.awaitsRoster`: a hub has shown the authority's signature on a longer roster and is sending it, or the first hub that was reached is still within its time to answer. A unit that reaches no hub writes after 5 s, as before.

**Test.** `ThinLinkTest.newRecordsWaitUntilARosterThatIsOnItsWayHasCome`, and `theyDoNotWaitForEverForHubsThatFallSilent`.

**Cost.** If every hub accepts connections and says nothing, the first append waits about 15 s, not 5.
