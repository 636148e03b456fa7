# A backlog that is handed to a peer is lost with a replaced link

Status: fixed

**Found by** `DamagedLinksTest.aHubWhoseLinkFadesAndDiesDoesNotGoOnAtTheFadedRate`, when another fix shifted its timing.

**How it showed.** After a partition healed, a hub saved nothing for 19 s, in 2 of 10 seeds.

**Cause.** After a stall, `BacklogPush` hands its records to one peer. The link to that peer changed just after the heal, and the first records were lost with it.
The peer could use none of the rest, and the hub waited 15 s before it tried another.

**Fix.** When the link to that peer changes, the hub begins again from what its peers list. All 10 seeds then pass.

**Cost.** Records that had arrived, and were not yet listed, are sent twice.

**Test.** That test, which fails without the fix.
