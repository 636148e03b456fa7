# One lost push stops a unit's saving while most of its hub's peers are behind

Status: fixed

Found by an independent test of the core and links at f6152732.

**How it showed.** Of four hubs, two save a record. Two were 80 MB behind. The link between the other two failed for 10 s, and the unit then saved
nothing for over 150 s, though both were linked again. With the laggards switched off, saving resumed in 0.6 s.

**Cause.** A hub does not list what came straight from its unit, so only `BacklogPush` can make up for a lost push. It began at the size that the
*median* peer listed, and so sent the laggards' whole backlog first.

**Fix.** It begins at what as many peers list as a save needs, if that is more. That alone left 22 and 25 s. During the cut the push had
stalled, and a stalled push goes to one peer at a time, laggards too. It now goes only to those that are level: 1.3 and 1.5 s, in the script and in its variant with full disks.

**Test.** `DamagedLinksTest.aLostPushIsMadeUpForWhileMostPeersAreFarBehind`, seen to fail without the fix.

**Cost.** Laggards pull what they were pushed before.
