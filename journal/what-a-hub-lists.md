# What a hub lists

## The problem

A hub listed a unit's records as soon as it had synced them. In `blackout.json` 42 of 60 hubs are up
and `R` is 41. A unit gave the same unsaved records to two withholding hubs, and was killed. Both listed
them, nobody could get them, and that log had 40 witnesses. No hub could prove anything for 70 s.

Claim 2 needs less than that: an inventory must list what its hub has given a receipt for.

## The rule

`Listing` is the one source for both inventories and receipts, and it only grows. Records that came
straight from their unit are left out until they are known to have passed between two hubs.

| Option | Outcome |
|---|---|
| List a tail when a receipt for it leaves the hub | Two withholders sign for each other's bundles, which have no records, and both list it. Not built |
| Wait until `b + 1` peers hold it | Counts hubs that all had it from the unit, and a unit may try more than `b + 1`. A pair of hubs never gets there. Not built |
| Sign nothing for it, for anyone, until a peer has signed for it or sent it | Chosen. A peer's signature then shows, by induction, that the records crossed a link. It needs no count, and no word of where a peer got them |

A liar's word can still make a hub list early, which is only what it did before. A liar can also list
what it will not give, and is then no witness for that log. This mends hubs that follow the protocol and
cannot send. The lab's withholders are of that kind, so they no longer list their own units' records.

## What the first design missed

- **Recovery and hand-over judge holdings.** A wiped hub may get back, from the unit, a record that it once
  signed for, and recover on it. Its inventories must then list it. So every change of standing lists all.
- **Two sides of a partition add up to a save,** and one side may be a single hub. `StandingTest` failed.
  Letting any lone hub sign would have made a cut-off hub list its whole backlog. So a unit's hello says
  whether it has other receipts, or another hub that answers, and a lone hub signs only then. That lost one case,
  [mended later](bugs/j27-unit-carried-among-lone-hubs.md): a unit that never hears two hubs at once.
- **A busy hub's proof** reached only as far as its own inventory of 250 ms before. It now takes the logs
  that were shortened there whole.
- **Timers dilute the measure of lag.** A hub's own bundles at first waited among those that lack records, which
  are polled. Lag is a mean over wake-ups, so a stuttering hub quoted too little and `SheddingTest` failed.
  They now wait in a queue with no timer.
- **`copies`** showed 0 for a record that a lone hub had accepted. The unit now shows at least 1.

## Figures

Report-to-proof p50 / p99 in ms, in the timed simulator, one run each. The blackout is a 24 s cut of
`blackout.json`. The others have 20 hubs, `--crashes 6 --liars 1`, and 4,000 records a second at the peak.

| | Blackout | Draw 1, exactly `R` up for 10 s | Draw 4 | Draw 17 |
|---|---|---|---|---|
| Before | 397 / 15,104 | 191 / 1,013 | 275 / 1,436 | 207 / 636 |
| Tails left out | 238 / 1,099 | 190 / 1,107 | 226 / 1,199 | 205 / 578 |
| And no longer grace before pulling what one hub alone lists | 236 / 1,119 | 190 / 1,075 | 222 / 1,066 | 202 / 632 |
| And the queue with no timer, on a later base | 237 / 1,111 | 191 / 985 | 225 / 1,763 | 204 / 568 |

The gains are the blackout and draw 4's median. The other p99s move both ways, and one run each cannot tell
them apart. Honest thin hubs at exactly `R` gained nothing, against our guess. The longer grace had no
measurable use left, and is gone. CPU and wire bytes changed by under 1%.

**An open miss.** In the gate's `longer-path`, p99 over five seeds went from 2,118–4,554 ms (mean 3,264) to
2,409–4,306 (mean 3,780). The gate's own seed is now past its bounds: 2,409 against 2,400, and 2,850 against 2,650 for
acknowledgments. Dropping the second push changes nothing there, and bringing back the longer grace almost nothing.
Listing everything at once gives a mean of 3,366. We did not find the cause.

## Checks

The fault simulator's judge needed no change, and 600 seeds pass. It has a further check of every inventory
against the receipts that its hub has sent, since a short inventory seldom happens to make a claim false.

| Sabotage | Tests that fail, of 13 in `ListingTest` and `PromisesTest` |
|---|---|
| A receipt leaves before its records are listed | 11 |
| Everything is listed at once | 4 |
| No second push | 2 |
| A change of standing lists nothing | 1 |
