# What a lying hub can still cost

## Two faults that more seeds found

The sabotage test runs eight seeds. An unrelated change moved its random numbers, and an honest hub crashed: a peer's
standing named a log with a negative id as its roster, and we asked for that log. So we ran 500 seeds, and 7 failed in
another way. The hub said `complete`, and the checker refused its proof.

The hub asked of a witness's entries only "do I hold this?". It holds any empty entry, even under an id that does not
exist, and it holds both of two entries when one is a prefix of the other. The checker wants each entry on a branch of its
own. No saved record was missed, but one liar could have turned every `decide` into a no-go. The hub now asks what the
checker does. Both have scripted tests, since seeds drift.

## CPU

| Rule | Why not |
|---|---|
| Ignore a peer that sends a bad signature | Relays pass bundles on unchecked, so a liar could have honest relays ignored. Good heads, replayed in turn, cost as much as bad ones |
| The same share of time for each link | The busiest honest hub sends a quarter of all records, a relay more for a while, and a donor all of a catch-up. A share that fits them lets a liar take as much |
| Charge a link only for work that adds no record | Sound, but the time is spent on four kinds of thread, and after a loss honest hubs repeat each other too. Not built |

So this is stated and not bounded. The sender's key is known, and the authority can retire it.

## A withholder that stays silent

It sends what an honest hub behind a bad link sends: nothing. Any rule that names it also names that hub, and being down
is not lying. So it is listed as unresponsive and routed around, which is all that naming it would bring.
