# A fresh search of 0.5.0

Three testers, all models, each had about 45 minutes and four cores of a busy machine, with the release's own programs. They found 18 bugs, each with a page in [bugs/](bugs). None lost a record that hubs held.

| Part | Finds | What held, in one run each unless a number is given |
|---|---|---|
| The core | 3 | 600 units that all fork; 99,000 units; hub ids past 1,000; 400 rotten records at each of three hubs |
| Clients and phones | 7 | Four runs of phones with edits and photos under kills, pauses and restores; a feed across hubs; filters and totals over 390,000 records; a pouch of 4,000 photos |
| The operator's tools | 8 | 0.4.1 beside 0.5.0 under kills and wipes; killed and doubled exports of 601,500 records; backups of a busy unit; 9,000 invitations; erasing 10,000 keys |

## Recorded histories

The independent checker ran four times. No run showed a lost record or a wrong answer, but only one passed outright.

| Seed | Faults | Verdict |
|---|---|---|
| 7101 | 12 of 20 hubs to be destroyed | Two hubs were still behind after 90 s, before any fault. Twenty hubs shared four cores. Not traced further |
| 7102 | The same, at 40 records a second and a `max_age` of 30 s | Passed, with 4,651 records acknowledged |
| 7103 | Three power cuts among 19 faults, and 67,433 records | A unit exited as it started, since the tester had limited its files' size. Recoveries took 77 to 125 s |
| 7104 | Drawn, with a limit on open files | No recovery, which was [a unit's silenced server](bugs/running-out-of-file-handles-silences-unit-for-good.md) |

## Leads that nobody has tried

- Nothing in `Sender` bounds unfinished messages to the 12 MB that `Inbox` allows. Try records of 1 MB under heavy loss.
- A hub whose old port is taken cannot start, and so cannot learn of the change that moves it.
- Rot in logs with protected records; over 256 forked logs beside a full disk; a count once over 16,384 units have written.
- A phone's form that was refused with 400 cannot be mended, since its edit gets 409. Seen once.
- `pouch put` beside an embedded unit. `carry`, and the embedded API, were only read.
- `count` and `resolve` on a sum of 400,000 adds took 40 to 57 s.
- A unit with a reset clock under an expiry; `revoke --unused` after a restore; `ingest` exits with 0 at a cut-off hub; `erase HUB -o` replaces any file.
- `DoubtReader.noteDisputed`, and the proofs that waiting reads keep alive, have no bound.
