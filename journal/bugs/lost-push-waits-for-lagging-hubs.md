# After a lost push, saving stands still for half a minute if other hubs are far behind

Status: fixed

**Found by** `DamagedLinksTest.aLostPushIsMadeUpForWhileMostPeersAreFarBehind`, when [a change to pulls](../narrow-downlinks.md) gave it another run. We had blamed that change.
Without it, three of six seeds failed too.

**How it showed.** Two of four hubs catch up behind thin links. The only level peer is cut off for 12 s. Saving began again up to 30 s after it was back.

**Causes.**

- The two lagging hubs lacked too few records to stop their pushes, though they were minutes behind. So the queues of their own catch-ups set the pace of backlogs, and the lost records were pushed again at 4 kB/s.
- With the level peer out of reach, the hub pushed the log again from where the lagging hubs were. That filled their links with megabytes that they could have pulled.
- In one seed, the hub then saw a queue on both of its remaining paths, and cut its own uplink to 1 kB/s. The lagging hubs refilled those queues from their other donor.

**Fix.** A hub that is over 20 s behind at its present pace stops pushes. Only the unlisted end of a log is pushed again, and only once some peer has all that comes before it.
A path to a hub that only pulls, and reports a queue, says nothing of the uplink. Twelve of twelve seeds now save within 5 s of the heal.

**Tests.** That test, which now plays six seeds. `FeedingChoiceTest.aHubThatIsMinutesBehindStopsPushesHoweverFewRecordsThatIs`.
