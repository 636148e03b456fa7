# Upgrading from 0.3 with no pause

**Problem.** 0.2 and 0.3 each refused the release before, so [nobody proved](bugs/j34-mixed-releases-do-not-link.md) during an upgrade, and units saved only at hubs of their own release.
0.4 adds a version of record that 0.3 cannot parse, and units in the field cannot all be upgraded in a day.

## The level

Installing a release is kept apart from turning it on. The roster has a **release level**, and until that is 0.4 a hub stores nothing that 0.3 cannot read.

| Where the level is | Why not |
|---|---|
| A roster record of version 2 | It would stop 0.3's hubs for certain, and its units too, which need the roster to count receipts |
| A new field of the genesis | The same, for new clusters |
| A new type of roster record, also after each new genesis | Every new roster would be a record longer, for no gain |
| **A new type, and the genesis record's value for new clusters (chosen)** | 0.3 passes over both |

The level begins no epoch, so there is no hand-over. It is never turned off, and `resolve-fork` signs it again if only the abandoned branch had it.

## What keeps 0.3 from a wrong `complete`

Version 2 records need no fence. A hub of 0.3 cannot store one, and if it was saved, one of any `R` witnesses lists it. So that hub is `provisional` by claim 2 as it stands.

The danger is a later roster type that bears on answers, such as a grant. 0.3 would store it, ignore it, and find witnesses for its frontier. Refusing its links is not enough, since a lying hub can pass inventories on.

| Fence | What it costs |
|---|---|
| Sign inventories under a new tag | Every proof changes. 0.3's `verify` calls each one `INVALID`, and so do its `decide` and any checker written from the old manual |
| Pad the standing with stray ids, which 0.3's hubs refuse and its checker ignores | Over 1 kB in every standing, and a rule that rests on an accident |
| **Echo no inventory that 0.3 has made (chosen)** | One bit of a field that is there already |

The plan was the first, and a model of it had passed. What changed it: any fence that makes 0.3's hubs reject an inventory makes its checker reject it too, because they share the rule.
But a hub needs one thing that a checker does not, which is to date the inventory by its own clock. Only an echo of its own inventory does that. So a hub at the level leaves 0.3's inventories out of its
signed echo tree, and the old hub's evidence ages past `max_age`. Proofs keep their bytes.

That needs a signed sign of who made an inventory:

| Field | Why not |
|---|---|
| `boot` | Its high bits are the wall clock, so a wrong clock could set the mark |
| A high bit of `disk mark` | 6 more bytes in each report, and a hub that went back to 0.3 would take its own last inventory for a newer disk, and be lost |
| **Bit 35 of `counter` (chosen)** | The low 36 bits number the inventories of one run, from zero. At 40 a second, 0.3 would reach that bit after 27 years. Going back is safe, since the next run has a higher generation |

It was tried on a real hub of 0.3, beside three of a private build that kept its links with it after the level, as a lying relay would. With a `max_age` of 5 s, the old hub was `complete` 3 s after the
level, and `provisional` from 6 s on, although it held every record. The others stayed `complete`. `ReleaseFenceTest` holds the rule in the simulator.

What 0.3's checker cannot parse, it still calls `INVALID`: a file with confirmations, or an audit that meets a version 2 record. A hub could refuse an old auditor instead, but cannot tell one from any other
HTTP client, and a new parameter would be refused by hubs of 0.3. So checkers are upgraded first.

The bit also tells `status` what a hub runs that is reached only through others.

**For whoever adds a roster type that bears on answers.** The fence holds once `W` hubs hold the level, each with that bit in its inventories, and `max_age` has passed since. An old hub then finds at most
`N - W + b = R - 1` fresh witnesses. The tools must refuse to sign such a type before that, and must not count an old hub's receipt for the level. Raising `max_age` afterwards makes old evidence good
again, so it starts the wait afresh. Name the type in `RosterChange.needsFence`, and `OldHubFence` does that for every command that signs.

It keeps no state. A signed roster that has such a type shows that the wait was made, for the longest `max_age` that it has had since. So only the first such change needs a hub, and a revocation that rotates
a reader's key still works offline. The hub must show `W` hubs that both hold the level and run 0.4, asked in that order, since a hub can go back until it holds the level. If all hubs do, none has old evidence, and nothing
is waited for. Otherwise the command sleeps for `max_age` and a tenth. A time noted in the authority's folder would spare that sleep, but would trust its wall clock. `resolve-fork` lowers a kept branch's `max_age` to what
was waited for, since a forked cluster can show nothing.

A later change of hubs could bring `R` down to the number of old hubs and liars, so `submit` refuses one that leaves fewer than `W` upgraded or new hubs. A forced change is not checked, since recovery must not wait. And the tool takes one hub's word for what the others run.

## The other ways in

| Case | What happens |
|---|---|
| A version 2 record reaches a hub that lacks the level: pushed, pulled, ingested or from its unit | `Intake` drops or refuses the run, and blames nobody. It comes again once the hub has pulled the roster. The level counts from when it is written, since writes become durable in order |
| A unit has the level before any hub | Its records stay queued, and it says which change is missing. A hub of 0.3 ends the link, and the unit tries another |
| A hub goes back to 0.3 after the level | Batches have version 3 from then on, and the checkpoint has a copy of the last header, so 0.3 stops before it changes a file. Else it would take version 2 records for rot |
| A disk from before the level is restored, under 0.3 | It is one more old hub, and is not echoed |
| 0.3 ingests a new export | It stops at the first version 2 record of each log, and exits with 1 |
| 0.3's authority resolves a fork that has the level on the other branch | It cannot parse that record, and signs nothing |
| The level is signed too early | `roster set --hub` and `submit` refuse unless `max(W, R)` working hubs run 0.4. They only name other hubs, since a destroyed one must not block the upgrade |

## The seam

`PreviousRelease` has all that is known of 0.3: its ALPN name, its last message tag and the counter's bit. `Purpose` offers both names, and `PeerLink` drops a message that the other end's release does not know,
also inside a routed one. So the protocol treats a new message to an old hub as lost, and needs no case for it. Bundles are broadcast as bytes by the mesh, and do not pass that filter. A new data path
must therefore either start at the level, when no old hub is linked, or keep 0.3's bundles for links that `Purpose.PREVIOUS_HUB` names. Units of both releases speak one protocol, and `PreviousReleaseTest`
fails if they are sent anything new.

## Measured

`launch/upgrade/rolling.test.mjs` runs six real hubs, of which four save and prove, with three units of 0.3 and one of 0.4. It upgrades each hub, takes one back and forward again, kills two at once while there
are three of each release, and turns the level on. Writers retry each record until it is saved, and every hub has a plain and a fresh reader. It prints the longest wait for a save, and the longest time
in which no hub gave a complete fresh answer.

All runs were on one machine of 32 cores that other work kept at a load of 40 to 130, so these are upper bounds. With `FILLERS=200`, the unit of 0.4 adds 200 records to each write.

| Records, in how long | Longest save, units of 0.3 | Longest save, the unit of 0.4 | Longest gap in proving |
|---|---|---|---|
| 5,839 in 141 s | 703 ms | 557 ms | 315 ms |
| 336,004 in 88 s | 287 ms | 478 ms | 149 ms |
| 311,735 in 80 s | 637 ms | 917 ms | 189 ms |
| 271,519 in 103 s | 489 ms | 1,098 ms | 129 ms |

The history is judged by `judge.mjs`, and not by the lab's checker, whose recorder needs units of this release in its own process. The nth record of a writer adds n, so a sum shows which records it has.

A reader that uses only one hub waits while that hub restarts and rebuilds its index. Not measured: a large store, more than one machine, or a hub that loses power, whose units get no reset.
