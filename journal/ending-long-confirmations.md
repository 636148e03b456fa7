# Ending long confirmations

**Problem.** A peer gives each asking hub a quarter of a core. It served that hub's requests in rotation, and the hub waited 10 s for a mirror's signatures.
So [thirty at once](bugs/mirrors-in-step-are-never-renewed.md) were all half done when time ran out, and [one costly one](bugs/stocktake-stops-mirror-for-good.md) could never end. A larger deadline would only have moved the limit.

| Question | Options | Chosen |
|---|---|---|
| Which request a peer works on | The oldest alone makes a small `query -o` wait for minutes behind a mirror. The shortest alone starves a large mirror | Turns go by halves to the two. Among equals they are the same request |
| Which it drops when its 8 MiB are full | It dropped the oldest. The asker sent that again a second later, so a crowd pushed its own work out | One that waits for records, or else the newest |
| When the asker gives up | A multiple of its own time for the answers is a deadline again. A message of progress is new on the wire, and a liar could send it too. Trying again with the peers keeping their work fails in a live cluster, since each try has a new challenge and so a new frontier | After 10 s in which no asked peer was in reach and had not declined. A silent liar can stretch that to the ten minutes that a unit waits, but only if no honest hub signs |
| How many peers work | All were asked within a second, so sixty hubs did no more than two | A request of over 256 queries gives the first peers half a millisecond for each, and later ones longer |
| A crowd at the hub | Jitter at the units spreads a crowd, and does nothing for one that is too large | Four mirrors are made at once, and the rest wait in line with no answers in memory |

Only the chosen ones were built.

A long wait needed four more changes. A reader that hangs up now ends the round, so peers stop within 10 s. The unit waits for as long as the hub passes its probes, as for [a long question](bugs/long-question-times-out.md).
An edition may age past the maximum age while it is made, since it states its time. And a peer keeps the hashes of the last request that lapsed, for a link that was down for a while or a reader that asks again at the same proof.

**Decisions.** They had their own lane at the peers already. At the asking hub they shared 256 places with lists, and a mirror kept a read's turn for as long as it took to make. Now each sort has its own places, and a mirror gives way every 20 ms. `DecisionsPassListsTest` shows both.

**Cost.** If both of the first peers die unnoticed, a mirror of 10,000 keys waits 5 s for the next ones, where it waited 60 ms. A mirror that waits in line is older by that wait when it arrives. Nothing changed on the wire, but a peer of 0.5.0 still serves in rotation.
