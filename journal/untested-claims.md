# Claims that 0.2 had never tested

A review of 0.2 listed them as J53 to J66. This is where each stands.

| Id | The claim | Now |
|---|---|---|
| J53 | Packet clocks prove freshness against a liar | `ForgedClockTest`, which gives a wrong `complete` with the guard taken out |
| J54 | The promises hold with forced changes, forks, wrong clocks and `decide` | An independent checker has run those on 7 to 20 hubs. Imports and the console have only tests of their own. One machine cannot hold 60 hubs at full load |
| J55 | The simulator's seeds pass on the code that ships | 11,500 ran on earlier code, and the two that failed found [a bug](bugs/new-store-with-only-bad-sectors.md). 20,000 more passed at ce3c83bf. After that, only imports, `carry` and the outbox's trimming changed |
| J56 | Lazy checks hold with forks and rot | Not in their model. The fault simulator draws both |
| J57 | The hand-over holds with lost disks | The model now has those. It still has no links or damage |
| J58 | The simulator stands for the real hub | It still has no threads, TLS or RocksDB. The independent checker does |
| J59, J60 | 200 GB; 1,024 hubs; 100,000 writing units | Not tested: the one machine had 80 GB free, and 10,000 outboxes passed its limit on open files. The sizing page says what was run |
| J61 | The figures are of the release | Those from separate machines are labelled as 0.2's. One machine's peak [was compared](figures-before-0.5.md#against-02). The upgrade from each release runs in CI |
| J62 | The runbooks work | An independent test ran all but the systemd steps under load, and found seven bugs, since fixed |
| J63 | Goodput at twice the load | Not measured |
| J64 | macOS, arm64, CORS | CORS has a test in Chromium. There was no other machine |
| J65 | Libraries and RFCs were read as shipped | Not repeated |
| J66 | Tuning constants have tests | Reads that go back are now checked in the simulator. Most constants still have none |

J45 and J51 of the same review are limits that the README states: any unit can write any kind, and records are neither encrypted nor erased. To lift either is a new feature.
