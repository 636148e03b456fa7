# The scenarios with under sixty hubs, for 0.4

Each ran on real processes, as `muster scenario run FILE --out DIR --data DIR OPTIONS`, with the stores in memory. Two ran at a time on 32 cores that other work
also filled, so the latencies mean nothing and are left out.

These runs are of `28f8c44c`, with one change to the planning of pulls that was then dropped. **That is not the release's code.** No run lost a record or gave a wrong answer.

| File | Options | Verdict | Records made; saved | Proofs; answers checked |
|---|---|---|---|---|
| `smoke.json` | | Pass | 4,441; 4,441 | 385; 936 |
| `island-lost.json` | `--crashes 4 --liars 0` | **`refused_in_partition`**, [one cause of which is mended](bugs/overloaded-island-refuses-writes.md) | 141,103; 141,103 | 1,990; 2,411 |
| `island-lost.json` | `--crashes 4 --liars 1` | Pass | 141,103; 141,103 | 1,467; 2,412 |
| `twelve-lost.json` | `--slow 2` | Pass | 94,610; 94,023 | 2,814; 6,099 |
| `split.json` | | Pass | 90,214; 88,767 | 4,702; 11,103 |
| `split.json` | `--slow 2` | Pass | 90,214; 90,188 | 6,671; 11,151 |
| `satellite-catch-up.json` | `--crashes 2 --liars 0` | Pass | 59,837; 59,837 | 256; 0 |
| `crowd-small.json` | `--slow 2` | Pass | 222,361; 222,361 | 3,267; 33,533 |
| `one-machine-peak.json` | `--slow 3 --until 30` | Pass | 464,815; 464,815 | 1,387; 5,726 |

The hub behind the satellite link took 1.50 times what that link needs, against a target of 1.35, and received 1.17 times the missing bytes.

## On the release's code

All seven were then run whole on `1265a47b`, in the same way.

| File | Options | Verdict | Records made; saved; lost | Proofs; answers checked |
|---|---|---|---|---|
| `crowd-small.json` | `--slow 2` | Pass | 222,361; 222,361; 0 | 4,143; 33,580 |
| `island-lost.json` | `--crashes 4 --liars 0` | **Fail**: refused_in_partition | 141,103; 141,103; 0 | 1,886; 2,411 |
| `one-machine-peak.json` | `--slow 2` | Pass | 1,065,283; 1,065,283; 0 | 4,057; 11,426 |
| `satellite-catch-up.json` | `--crashes 2 --liars 0` | Pass | 59,837; 59,837; 0 | 246; 0 |
| `smoke.json` |  | Pass | 4,441; 4,441; 0 | 485; 943 |
| `split.json` |  | Pass | 90,214; 88,554; 0 | 4,358; 11,096 |
| `twelve-lost.json` |  | **Fail**: refused_in_partition | 94,610; 71,844; 0 | 1,193; 6,033 |

The two failures are open. Both runs were short of CPU, but we have not shown that this is the whole cause.
