# When sampling stops, and who is accused

## The stopping rule

"All 16 samples must answer" passes healthy data almost never with 30% of hubs down. Counting the hubs
that pass fixes that, but who is counted as asked decides the cost:

| Rule, 42 of 60 up | Cells for 2^-20 | Share of a stripe |
|---|---|---|
| Ask all 60, and count silence as failure | 4 from each | about 8% |
| **Roll call first, then ask those who answered** | 1 from each | 2.18%, measured |

With 60 asked, 41 hubs might be the ones that lack their column, and 23 of them getting lucky is not
rare. With 42 asked, all 23 must be lucky: 2^-23. The roll call is sound because it ends before any cell
is named. It is the same request with no cells.

Looking at the odds after each stage would loosen the bound, so stage `s` gets `2^-s` of it. With one
more sample a stage, exactly 20 passing hubs would never meet that shrinking share. Doubling the
samples meets it in six stages.

The formula was checked against the real sampler, with the bound loosened to 1/4, in 5,000 trials each:
false `available` 7.24% against 7.30%, and false alarms, with a quarter of answers lost, 70.5% against
70.2%.

## Selective disclosure

A peer can answer one sampler's few cells and nobody else's. Blockchains need many light clients, or
unlinkable requests, against that. We have neither, since every link proves its key. So we do not claim
to detect it. The verdict says how many passing hubs could be doing it, and a rebuild uses the same
request as a sample, at most 32 cells at a time, so a peer cannot go on passing without being drained.

## Accusing

| Evidence | Chosen | Why |
|---|---|---|
| Pulls time out while samples are answered | No | An honest donor paces bulk answers, and under a catch-up may be silent for tens of seconds while its cells are prompt |
| One empty answer to a pull | No | An honest hub gives one when it finds damage, before its inventory can say so |
| Two, each followed by an inventory made later that lists the record as undamaged | Yes | Takes about 6 s, and no honest hub does it |

So a withholder that merely stays silent is drained and listed as unresponsive, but never named.

## What went wrong

- When every replica was wiped and 19 columns were left, the 41 hubs with no column did not know that
  the stripe had existed, and said that there was nothing to sample. A hub that fails a rebuild now
  sends its certificate round. Our first version did so once, at start, before it had any link.
- One hub that answered the roll call and then fell silent cost every sampling its full 4 s limit. Once
  four fifths have passed, the rest now get 750 ms and three times what those took.
- The lagging hub named all 12 withholders after 13 s in one run, and after 50 s in another. We guessed
  that it had caught up without pulling from some of them, as an idle hub's audits take two minutes to
  go round, and made a start or a new refusal set off one quick round of all peers. The next runs took
  61 and 41 s. Its first audits went out before its bulk lanes were up, and were dropped. Small
  messages now use the live lane until then, and an audit that times out is repeated: 5 to 6 s in three
  runs.
- In `blackout.json`, hubs rebuilt a withholder's whole open tail to get its last few records: 914
  rebuilds, of 236 records at the median and 2,145 at the 90th percentile, and up to 3.5 Mbit/s a hub. A
  hub that lacks records now asks for a stripe that starts where its copy ends.
- Answering the checks of lagging hubs had a budget of its own, and took the worst hub to 0.058 core at
  peak. It now counts against the background budget too: 0.037 at the worst hub, but the coding then
  kept up with only a third of the full stripes during the peak, against nearly all before.
- With 18 hubs catching up on real machines, donors had no CPU left to answer, and five saved stripes
  were called `unavailable`. A search gave that verdict whenever it ran out of leads, timeouts included.
  It now needs every hub that was asked to have answered, and no more than `b` hubs to list the record.
  Anything less is `at_risk`, with `rebuilt` false. The price is that one silent hub keeps a stripe
  that is really lost at `at_risk`.
- A hub that could reach nobody met that rule in 1 ms, since it had asked nobody, and called a stripe
  `unavailable` that all ten others held. The verdict now also needs `R` hubs in reach, the fewest that
  must include an honest signer of each saved record. The price is that with more than `f + b` hubs
  down, nothing is called `unavailable`.
- Donors learned to refuse a range that they had just given to three others, and so refused audits of
  it. Honest hubs were named for withholding. The test that should have caught it passed until an
  unrelated change moved its random numbers. A pull of one record is now always answered.

## Idle traffic

An idle hub spent 66 to 134 kbit/s on sampling, against 256 for everything. By the budgets, audits were
24 of that. The rest was certificates of idle tails, at 2.1 KB each: one announced every second, and up to
four a second fetched by a hub that had missed them. Audits now get a sixth as much, since a refusal or a
start sets off a quick round anyway, and tails are coded and asked for at `15/N` a second. So 900 idle
tails take an hour at 60 hubs and not a quarter of one; a tail that someone needs is still coded on demand.
Sending each hub only its own column's path would be five times smaller, but any hub must be able to hand
on the whole certificate.

The first measurement showed 0.3 kbit/s, which was too good: every hub had spent its first allowance at
the same moment and was waiting four minutes for the next. Each now starts at a random phase.
