# The gate for thin links failed by chance

Status: fixed

**Found by** `LatencyGateTest`, whose median acknowledgment p99 over nine seeds was 2,739 ms against a bound of 2,525.

**Cause.** One seed's p99 ranges up to 4.6 s, and over a quarter of seeds are above the bound. So any change of timing may fail a median of nine.

| Build | Median of the first nine | Of 81 | Upper quartile | Worst |
|---|---|---|---|---|
| 8a1e279f | 2,097 | 2,066 | 2,400 | 3,716 |
| f5bca764 | 2,739 | 2,235 | 2,600 | 4,601 |
| The same, without the credit that covers gathering (8e8cb13a) | 2,098 | 2,132 | 2,586 | 3,712 |
| The same, without slower rounds of inventories | 2,269 | 2,159 | 2,559 | 4,230 |

The tail has grown by about 8%, and neither change accounts for it alone. Taking either out would pass the nine seeds mostly by luck, and bring back the stall that it ended.

**Fix.** The gate takes the median of 81 seeds, as two of its other rows do. The first nine are among them, and no bound has changed.

**On new seeds the growth is smaller.** These are geometric means of the p99 over seeds 3001 to 3256, in ms. Each has an error of 1.1 to 1.5%.

| Build | Acknowledgment | Report-to-proof |
|---|---|---|
| 8a1e279f | 2,135 | 2,126 |
| 69fe53b3 | 2,195 | 2,237 |

That is 3% and 5%, and it has not been won back. A bisection cannot find so little, so each suspect was undone in half of 384 runs, in a factorial design. Each figure has an error of 2 to 2.5%.

| Undone | Acknowledgment; report-to-proof, % | A milder form, in 384 further runs |
|---|---|---|
| A path is crowded after one round of loss | -5.9; -3.1 | Only above a quarter lost: -1.1; -0.6. Only briefly the first time: +1.0; +0.1 |
| An ask passes a clogged path | -4.3; -4.7 | After 3 s, and not 1: -1.7; -1.8 |
| Credit covers gathering | -4.3; -3.1 | The same again: -0.3; +0.9 |
| Slower rounds of inventories | +3.2; +3.8 | |
| Each of three changes to the pacer's cut; spacing bundles of 4 kB; a longer grace | Within 2 | |

A smaller first guess on far links, and backlogs that give way from an eighth of the first window, moved it by under 2%. The first two rows are the likely causes, and both came with 9707a728 to end stalls on links that fade. Nothing was changed.

The whole of `thin-links.json`, simulated once on b0aa2be5, gave 817 / 2,243 ms, where the target is 800 / 1,500. Away from the return of its hundred units it gave 814 / 1,555. Latency was normal 15.4 s after that return, and the judge allows 13.2.
