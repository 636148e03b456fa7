# Dispatch on bad links

## The problem

The first 80 s of `depots.json` gave 91.9% of requests a verdict within 10 s, against a target of 99%. A go over 128 kbit/s took 6.6 s against 6, and `decide` at a cut-off hub 1.2 s against 1.
The runs below shared four cores, in slow motion at 1.3 or 1.5. They are cut-down copies of the file. Their thin links are thinner than the file's, since a proof of ten hubs is a quarter of the size.

## Full cores were most of it

| Hubs | Their cores | Requests in reach | On their merits within 10 s |
|---|---|---|---|
| 10, with every sort of fault in the file | 66% busy | 209 | 99.5% |
| 60, in that first run | 95% | 356 | 91.9% |
| 18 | 100% | 590 | None |

A hub needs about 0.4 core for this file. Slowness feeds itself here: a reader that gets no proof asks its other hubs too, and then asks for a full proof.

## A reader took a far hub for a silent one

It allows three round trips for a new connection, and took the round trip from TCP's handshake. The lab's relay answers that at once, as a satellite terminal may. So by the code each request over a thin link was probed after 1 s,
and could be repeated at a second hub after 2, over the same link. The least time of a TLS handshake now counts too. The relay still spares each request one round trip, which flatters every figure of this file.

| Ten hubs, 40 kbit/s and a round trip of 530 to 650 ms, one run each | Before | After |
|---|---|---|
| The 80 verdicts at thin sites, p50/p90 s | 4.0/7.4 | 3.0/3.8 |
| Their slowest | 8.6 | 15.1 |

The slowest was made as a hub paused. Asking every hub each time had hidden pauses, by accident.

## Tried and not kept

| Idea | Result |
|---|---|
| A second try for a short proof, when a pause has used up the wait, before the full one. It is the commit "Ask again for a short proof when a pause has used up the wait" | With two of ten hubs paused for 3 s in every 7, 91 of 100 thin verdicts were in time, for 92. The slowest took 15.7 s for 24.9. One run each |
| Ask whether the hub is cut off after 150 ms, not 400 | A unit whose home is across the cut took 1.0 to 1.2 s, as before |
| Keep idle connections for a minute, not 5 s | Not built. It would spare two round trips in a benchmark, but a real depot's trucks are hours apart, and a connection that died unseen costs a whole timeout |

## The go over a thin link

`bench/decisions/run` with five hubs, and a road's report padded so that the decision had the 18.5 kB of sixty. A running unit took 5.8 and 5.3 s until it was saved. A command took 8.2 and 8.3, with its verdict after 6.2.
A trace of the running unit's packets has 1.65 s for three handshakes and the request, 1.2 for the reply, 0.45 at the unit, and 2.0 to send the decision and get its receipts. So 4.9 s are the link's.
Sixty hubs add their own round trips for the proof and its confirmation. A command first waits 2.2 s for its unit to meet a hub, and only then reads.

At a hub whose four peers were frozen, `bench/decide-cut-off` took 0.69 and 0.77 s, and 1.21, 0.83 and 0.98 later with the shorter wait above, on a busy machine. At a unit whose home is across the cut it took 1.07 and 1.11.
