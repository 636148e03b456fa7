# While hubs are upgraded, nobody proves for a while

Status: fixed, from 0.3 on

**Found by** [the rehearsal of the upgrade](../upgrading.md).

**How it shows.** With 20 to 40 of 60 hubs upgraded, neither side has 41. A hub also answers no complete query while it rebuilds its index, which once took 1,290 s for 280 million records.
Reads say `provisional`, and no record is lost.

**Cause.** Releases with different messages do not link, and an index of another version is rebuilt.

**What was tried.** A private build of 0.3 called its protocol by the name that 0.2 uses, and two such hubs ran with two real hubs of 0.2. A unit of each release saved a record
with three receipts, and a hub of each release proved the right sum. But the old hubs dropped their links a dozen times in under a minute, on a signed routed greeting, which they do not know.
The request that locates a stripe differs too. So the messages are not the obstacle: a hub could send an old peer the old forms of those two.

**Why it was dropped.** Proving goes on only if the old hubs count as witnesses, and an honest hub of 0.2 is not a sound one. It can vouch for a stale copy after
[a redeployment](redeployed-hubs-prove-empty.md), [a rotten last batch](rotten-last-batch-proves-stale.md) or [a forged greeting](relay-forges-greetings.md), and no new hub can see that from outside.
A new hub's `complete` would then have the faults that this release mends, for as long as one old hub ran. That trades a pause for a wrong answer. This is reasoned from those bugs, and was not shown in the mixed cluster.

Linking with old hubs without counting them would prove nothing sooner. Proving with fewer than `R` would break claim 2. An old index lacks what the new rules of doubt read, so answering from it would be wrong.

**Fix.** Hubs of 0.3 are sound witnesses, so 0.4 links with them and counts them until [the roster turns its formats on](../rolling-upgrade.md). Hubs rebuild their indexes one at a time,
while the others answer. Hubs of 0.1 and 0.2 are still refused, for the reason above.

**Tests.** `launch/upgrade/rolling.test.mjs`, with real hubs of 0.3, and `NetworkTest.aHubOfThePreviousReleaseIsLinkedUntilTheLevelIsOn`.
