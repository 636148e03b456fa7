# Quorum sizes

## The problem

Two requirements pull apart. A saved record must survive 12 permanent crashes, which suggests 13
copies. Hubs must also keep dispatching with 30% of 60 down, and prove it alone, which needs every
quorum of witnesses to meet every quorum of copies. With 13 copies a proof needs 48 witnesses, and
only 42 hubs are up.

## Options, for 60 hubs

| Budget | W | R | 18 hubs down | One lying hub |
|---|---|---|---|---|
| 12 crashes, no liar | 13 | 48 | Saves; never complete | Can fake a copy, or hide a record |
| 18 crashes, no liar | 19 | 42 | Both work | The same |
| 18 crashes, one liar | 21 | 41 | Both work, even if the liar is mute | Safe |
| Majorities | 31 | 31 | Both work | Safe, but a 30/30 split saves nothing |

`W = f + 2b + 1` and `R = N - f - b` come from two conditions. `R` must be reachable when `f` hubs are
down and `b` say nothing. And `W + R - N` must be `b + 1`, so that the overlap has an honest hub.

The cost in time is small. On the measured floor (80 ms, 1% loss, BBR, peak), 14 peers echo a frame in
110 ms at p99 and 47 in 200 ms, while all 59 take 475 ms. Moving from 13 and 48 to 21 and 41 moves
both quorums toward the middle, away from that tail.

## A flaw in the hand-over rule, and the fix

The rule that we started from: a hub counts toward a new quorum once it holds everything in
inventories of `R` old hubs that hold the change. That carries old records forward. It does not stop
the old quorum from going on proving, unless any two sets of `R` overlap in an honest hub, that is,
unless `N > 2f + 3b`. That holds for 60 hubs and fails for the default budget on 20, where `R` is 7:

1. The authority adds 20 hubs. Old hubs 0 to 6 and the new hubs get the change; old hubs 7 to 19 are
   cut off from them, and do not.
2. The first group has 7 old inventories that hold the change, so its 27 hubs settle, and save a
   record under the new roster, where `W` is 15.
3. Hubs 7 to 19 have 13 fresh inventories under the old roster, and need 7. They answer `complete`,
   without that record.

The fix is that `W` old hubs must hold the change too: the change itself must be saved. Any `R` old
hubs then include an honest one whose inventory names the new roster, and does not count for the old.

Two more things came from working it through. A hub that was away during the hand-over may find the
old hubs gone, so it can also settle on `b + 1` settled hubs. And an inventory that holds the change
can outlive its disk just as a receipt can, so the loss-notice rule applies to hand-over as well.

We considered counting a hub in both quorums during the hand-over, as joint consensus does. It would
save a pause of about one round of inventories, for a change that is made a few times a year, at the
price of a second counting rule in the unit, the hub and every outside checker. A hub counts in one
epoch or in none.

## After a forced change

A forced change hands nothing over. The simulator showed that this can cost more than the records that
only the old hubs held: their unit can save nothing further, since hubs sign only for whole prefixes.

We could keep the links with retired hubs for good, but a hub is often retired because it was stolen or
destroyed. We could have the unit write its unsaved records again on a new branch, which would also work
when the old hubs are gone, but gives those records new ids, and needs a new message. Instead a hub links
with retired hubs only while a unit's records have waited beyond a gap for 5 s, and sends them no
records, by push, pull or sample. They do see its inventories meanwhile.

No rule for counting has changed, so this is safe. A retired hub is in no present quorum, so its receipts
and inventories count neither for saving nor for claim 2, recovery or salvage. The hand-over looks only
at epochs from the hub's settled one on, whose hubs were linked before. What it gives is checked against
heads that the unit signed, like anything from a liar, and holding more never makes a claim false.

## The two budgets, measured

`scenarios/budgets.json`: 60 hubs on 54 machines, 900 units spread evenly, 500 records/s, 80 ms and
1% loss. One run of each, at commit da6dc6f, with no violation. Each fault lasts 60 s. "Saved" is the
share of the records made in that minute that were saved before it ended. "Complete" is the share of
reads at running hubs, on both sides.

| Fault | Budget | Saved | Reads `complete` |
|---|---|---|---|
| 45/15 split | Default: W 21, R 41 | 75.2% | 87.2% |
| | `--crashes 12 --liars 0`: W 13, R 48 | 100% | 49.8% |
| 18 hubs down | Default | 73.4% | 100% |
| | `--crashes 12 --liars 0` | 73.4% | 48.8% |

The halves in the last column are `max_age` at work: reads stay `complete` for 30 s on evidence from
before the fault, and then none does. In a fault that lasts, the small budget gives no `complete` read
anywhere, in either case. The default keeps all of them with 18 down, and the 45's in the split. What
the small budget buys is the 25% of records on the small side of the split.

With 18 down, both budgets left 27% unsaved. That is not the quorum: the scenario takes down 18
neighbours, and lets a unit reach only three neighbouring hubs, so those units had none. It is why
`init` gives each unit homes that are far apart. Every record was saved once the hubs were back.

## From 30% to 35%

With `f` = 18, a cluster with 30% of its hubs down and one silent liar has exactly `R` witnesses left, so any slow hub
among them stops dispatch. The table gives the chance that a cluster can both save and prove, if each hub is down 30% of the time.
It is the binomial distribution, and no measurement. A hub on a thin link can be a witness, but gives no timely receipts at the peak.

| `f` | `W`, `R` | All 60 keep up | Only 40 keep up | A hub's share of an attachment |
|---|---|---|---|---|
| 18 | 21, 41 | 67% | 67% | 1/20 |
| **21** | 24, 38 | 90% | 88% | 1/16 |
| 23 | 26, 36 | 96% | 80% | 1/12 |
| 28 | 31, 31 | 99.9% | 20% | 1/2 |

Majorities look best until one counts the hubs that cannot keep up. 21 is near the peak of the fourth column, and costs attachments a quarter more room.
A scenario keeps 30% as its default, since its figures are compared from release to release.
