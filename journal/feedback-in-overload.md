# Rules that made an overload worse

## The problem

Relays and quotes move work away from a hub that lags. In [a crowd](the-crowd-on-sixty-machines-again.md) nearly all hubs lag at once, so moving work helps nobody, and the move itself costs CPU or uplink.

## The rules

The figures are from the timed simulator, with one rule switched off at a time. Unless marked, runs had 24 hubs of three cores, 10,000 units and the records of `crowd.json`, with seeds 1, 2 and 3.

| Rule | What was measured | Without it | With it | Kept |
|---|---|---|---|---|
| A unit asks for no quotes while most hubs lag (c54b0cca, 151b3553) | Thousands of hellos, at 20,000 records a second with `--cpu-factor 2.2` | 64, 67, 69 | 61, 57, 60 | Yes |
| | The median acknowledgment there, ms | 2,122, 2,049, 2,144 | 2,095, 1,786, 1,886 | |
| An uplink's rate grows only after two busy rounds (082bc8f4) | Others' report-to-proof p99 while 5,000 units return, ms, with half of the uplinks thin | 279, 305, 297 | 332, 498, 298 | Yes, for the next row |
| | The same with 60 hubs, and one seed | 549 | 422 | |
| An outrun hub quotes its busy units more (3749bc3b) | Acknowledgment p99, ms, with `h0` 3.5 times slower from second 9 | 513, 498, 361 | 513, 498, 361 | No |

The first runs were overloaded on purpose. Two of the three failed their check, both with the rule and without. In the one that we played again, records were still unsaved 6 s after the load, when the run ended.

**The rule for uplinks is a loss with 24 hubs and a gain with 60,** as it was [in an earlier run](who-sends-the-copies.md). Those runs had four cores a hub. Their p99 rests on a few reads.

The last rule did nothing. In a trace of a like run, the hub's lag had sent its units away seconds before it was outrun. It was taken out.

## Two changes that only tests measure

- **Relaying goes by the room on an uplink** (f8087c83, db627011). A hub used to take its lag off that room, so when all wide hubs lagged, thin ones were handed more than their links carry.
  In `LaggingRelaysTest`, thin hubs now send under a quarter more when every wide hub lags by 60 ms. One hub that lags three times as much as the rest still loses four fifths of its sending.
- **A large roster goes to quiet units behind live records** (0d7c5ffb). For 150 units, 60 kB each take a thin uplink 3.6 s. In `RosterTurnTest`, a live bundle now leaves within 40 ms all the same.

Neither was raced alone in a scenario.

## The slow acknowledgments on sixty machines

With all these rules in, the crowd's peak had an acknowledgment p99 of 4,294 ms at 28f8c44c, where e4891d4c had 1,435. We suspected the quotes. But the slow saves began at second 52, when no hub lagged.

They follow the machine that played the unit. Units are dealt to ten machines in turn, so each has the same mix of hubs. These are p99s from queued to saved, in seconds 60 to 105.

| Machines | p99, ms | What their hosts took, over the whole run |
|---|---|---|
| Five | 894 to 971 | 2, 5, 8, 13 and 29% |
| The other five | 2,795 to 7,118 | 13, 17, 21, 22 and 33% |

So most of that tail seems to be the load generator's. **Even the better five miss the target,** which is 700 ms with the proof.
