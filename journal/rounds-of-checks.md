# Fewer rounds of head checks

## The problem

Checks of units' heads were the largest single cost in a hub: 6.5 of 46 µs a record at peak, and 19 of 63 in a crowd. Both are profiles of
`muster scenario one-hub` on a busy machine, where a check took about 50 µs. Over nine tenths of that is the library's curve arithmetic, so only the number of checks can fall.
[The plan](flat-path.md#checking-fewer-heads) should have needed about 2,300 a second at peak. We counted them by the reason for each round.

| One real hub, checks a second | In the usual rounds | In a fresh read's round | Aimed | In rounds for a late read |
|---|---|---|---|---|
| `peak.json`, one fresh read a second | 1,220 | 430 | 550 | 380 |
| 50,000 records a second from 15 hubs, on full cores | 1,010 | 710 | 90 | 1,230 |

Few reads at the peak are late, so the last column was a surprise. It was the same in the timed simulator, where none is.

## What changed

1. **Each fresh read had two whole rounds.** That was [a bug](bugs/two-rounds-of-checks-for-a-fresh-read.md), and most of the last column.
2. **A late read gets no rounds of its own.** They began after three round trips, in case the read needed more than its witnesses list. Between near hubs that is 6 ms,
   so on full cores every read was late, and had up to nine. The usual rounds are at most 750 ms apart, and cover that case too. Witnesses that have not answered are followed for 250 ms longer.
3. **The period is 1 ms for each log that has grown, not 0.6.** Its limit of 750 ms is unchanged, so this matters between about 250 and 1,250 busy units.
   At the peak, plain reads and followers see a record about 125 ms later on average, by arithmetic. Fresh reads hardly notice, since nearly every log has grown after 500 ms anyway.

These are single runs of the timed simulator, with one fresh read a second at each hub. Its counts are exact. The p99 rests on 80 to 240 reads, and so says only that nothing broke.

| Checks in the whole run, in thousands; report-to-proof p50/p99 in ms | Before | Steps 1 and 2 | All three |
|---|---|---|---|
| 12 hubs on the peak's links, 900 units, 16,000 records a second | 540; 179/251 | 494; 178/258 | 375; 180/244 |
| 6 hubs, 4,000 units, 16,000 a second | 305; 195/679 | 298; 184/536 | The same |
| 8 near hubs short of cores, 900 units, 12,000 a second | 179; 1,217/4,787 | 175; 1,128/5,758 | 153; 1,005/5,711 |

## What is left

In a crowd the gain is small, since the second round had only the few logs that had grown since the first. One fresh read a second forces a check of
about 5,000 logs, which is 11 µs a record by itself. [No cheaper rule is sound](cpu-in-a-crowd.md#must-every-hub-check-every-logs-head), so the crowd's target of 35 µs is out of reach.

| Idea | Why not |
|---|---|
| Check a head only when an answer uses it | A frontier could then hold a forged record, and still be called complete |
| Store pulled runs unchecked, like pushed ones | A donor seals most of them under a later head, with a proof. Only a run that ends at its own head can be cut back to |
| Longer periods while a hub lags | Units then gather for longer than a period, so each log has one run in it either way. Reasoned, not run |

## Wrong guesses

- *`ReceiptSigner.retry` grows with the units.* It was under 0.15 µs in the crowd and 0.6 at peak, where half is the signatures of partial receipts. It had been mended since the profile that named it.
- *Removing the late rounds would show at once.* The first run gave the same counts to the last digit, which is how the bug was found.
