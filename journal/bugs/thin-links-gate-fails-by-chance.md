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
