# Frontiers whose cost follows what changed

## The problem

With 10,000 units at 1,000 records a second, about 50 logs change between two reports, and 720 in a second. Yet every
report, audit and proof walked all 10,000, and a hub kept 24 arrays of sizes for each peer: 115 MB of a heap of 576. With
15,000 enrolled, one real hub among stand-ins ran out of memory in 10 s.

These are samples of the real code in the timed simulator: 60 hubs, 10 s at 1,000 records a second, and a fresh read a second at each.
The machine was busy, so compare each row with the last, which does the same work in both runs.

| Samples | 900 units | 10,000 units |
|---|---|---|
| The prover | 407 | 1,832 |
| Reading reports | 359 | 745 |
| Making inventories | 307 | 584 |
| Audits and stuck logs, which were already spaced by the number of logs | 483 | 442 |
| Planning pulls | 89 | 409 |
| The summary of peers | 30 | 161 |
| Checking proofs, outside the hub | 165 | 1,218 |
| Storing records | 277 | 279 |
