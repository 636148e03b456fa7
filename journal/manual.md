# Halving the manual

**The problem.** The manual had grown from 36,500 words to 45,600 (by `wc -w`, with the README), in 28 pages. A review of the first
release found that an outsider could check the quorum argument, but could not follow the pages on traffic. They gave timers and
thresholds in prose, in words that nothing defined, and two of those numbers had already drifted from the code. The performance pages
cited 23 commits.

| Option | Why or why not |
|---|---|
| Shorten every sentence | That is how the traffic pages became unreadable. |
| Generate a table of the constants | An operator can change none of them, and each has its reason beside it in the code. |
| Say each thing in one place, and leave mechanism to the code | Chosen. |

**What went where.** The long version is at `4acc7f4`.

| Part | Now |
|---|---|
| Guarantees, formats and merge rules | Kept, less what they repeated. They are two fifths of the manual, and the floor on its size. |
| Lists of options, HTTP parameters and metrics | Only in `--help`, `/v1/openapi.json` and `/metrics`, which come from the code or are tested against it |
| Figures, which were on nine pages | One table, and [past measurements](past-measurements.md) |
| Timers, thresholds, threads and the packet's layout | The code. The bounds on queues are also below, since no one file shows them together. |
| Concepts, a glossary, modelling and sizing | New |

**How it is checked.** `ManualTest` fails on a link with no file or heading, and on a class in `architecture.md` with no source file.
Most of the task pages' commands were also run, on four hubs; the steps with `sudo`, a forked roster and a restore with no hub left were not.
That showed an install step that could not work: the roster file has mode 0600,
and the hub's user was told to read it.

## The bounds on queues, at `4acc7f4`

### The protocol

| What | Bound | When it is reached |
|---|---|---|
| Unsynced writes | 64 MiB | Units wait from half of it; pushes are dropped, and pulled later |
| A unit's batches that wait to be taken | Its credit, of at most 2 MiB | The unit [waits](../docs/flow-control.md#the-rules). One that sends far more is refused |
| Bundles that are put off | 2 MiB, 250 ms | They are checked at once |
| Runs from peers waiting for `head-check` | 4,000 | `node` checks them itself |
| Runs waiting to be sent | What the uplink carries in a fraction of a second | Units wait |
| Runs from peers beyond a gap | 64 MiB, 20 s | Dropped, and pulled later |
| Runs from units beyond a gap, on disk | The disk. One unit: 16 unconnected stretches | A stretch that the unit has since saved, or sent twice, gives way. If there is none, the unit is sent to another hub |
| Pulls in flight | 48 MiB; 6 for each peer | The hub waits |
| Inventories kept | 24 for each hub | Thinned by age |
| Entries that one inventory spells out | Twice those that the hub holds, and 1,024 more | The rest are dropped, and it is no witness |
| Hubs and units in a standing that are not on its roster | 64 | It is refused, and its hub is named |
| One append; one bundle | 2 MiB; 1,024 each of runs, asks and heartbeats | The connection is closed |
| A peer's work on the `node` thread that adds no record | 20% for bundles and receipts, 10% for the rest; 15% more of each for what it passes on | Its messages of that sort are dropped for a moment |
| A unit's work there that adds no record | 5% | It is sent to another hub |
| Branches of one log | [Eight from the unit, and eight from each peer](../spec/guarantees.md#forks) | No more are taken |
| Bundles waiting for receipts | 4,096, 15 s | The hub asks again |

### Links

| What | Limit | Beyond it |
|---|---|---|
| A message, also once expanded | 4 MiB | Refused |
| Messages waiting to be sent, for each circuit and class | 8 MiB, and one message | Records are dropped, and pulled later. For `control` the connection is closed |
| New records waiting for a peer whose path is full | A few seconds | Dropped, and pulled later |
| Unfinished messages, for each circuit and class | 12 MiB | The connection is closed |
| Parts of relayed bundles, from each hub | 4 MiB, for 5 s | Dropped |
| Hubs' messages waiting for the protocol | 8 MiB in all, once expanded | The UDP socket is not read, and packets inside connections are dropped. A hub that goes far past it with one packet is refused |
| A unit's messages waiting to be checked | 4 MiB, which is well over its credit | The connection is closed |
| Packets waiting inside a hub's TLS connection | 1 MiB | Dropped, and sent again |
| Waiting pulls, for each hub and class | 6, read from disk one at a time | The oldest is dropped |
| Handshakes under way | 2,048, for 30 s each; those begun are served first, and then the newest | The oldest is closed |
| Connections of one unit | 4 | The oldest is closed |

### The store

| What | Bound |
|---|---|
| Segments, in all | 8 TiB |
| One append | 64 MiB |
| One note; its name; all notes | 4 MiB; 1 KiB; 96 MiB |
| Open files | 128 segments besides those in use, and two others |
| Memory for each branch | 2.3 KB for each factor of 32 in its size, up to 3.2 KB of recent roots, and 0.7 KB for its last eight heads |
| Memory besides | The notes, unsynced writes (the protocol stops at 64 MiB), 2 MiB of recent records, 4,096 cached pages (9 MB), pages that await a sync (2 MiB, and writers slow down past 32), and a commit buffer of up to 16 MiB |
| Damaged ranges for each branch | 256; past that they are joined |

### The API

| What | Limit |
|---|---|
| URL, and headers | 16 KiB each |
| Request body | 12.5 MiB, which holds any frontier; 2 MiB for `/v1/ingest` |
| Bodies and unsent replies | 128 MiB in all, and half of that for one token. Large ones are refused first, with 503: one token can have about eight exports or full pages under way. A client that hangs up frees its share, and ends its wait |
| Page | 10,000 rows; it also ends at the row that takes it past 1 MiB |
| `fresh_ms` | 60 s |
| Connections | 4,096, each with one request in progress and 16 pipelined; closed after 90 s idle |
| Queries and proofs | As many work at once as the hub has pairs of cores, up to 8, and 256 wait in line. More are refused with 503. One that waits for `fresh_ms` or for the index takes no turn. Status and metrics take none either, but the roll call does. |
| Building proofs | Half a core |
| Proofs kept for `/v1/proofs` and `proof=` | The last used 24 MiB; 16 MiB more for cursors, and 8 MiB for past frontiers |
| Answers kept, so that readers of a hot key share one | 12 MiB |

### Sampling

| What | Bound | When it is reached |
|---|---|---|
| Background work | 0.03 core | Stripes wait. Columns are not needed to save or prove. |
| Answering requests | 0.3 core, for which background work makes room | Requests wait, and may time out |
| Jobs waiting | 512 of each kind; 32 MiB of messages | Dropped, and found again later |
| Audits | 250 bytes a second, and 2 for each new record, up to 12 KB/s. A round of all peers may borrow 135 KB ahead. | The next waits |
| Idle tails | One a second in the whole cluster, and with over 15 hubs `15/N` a second. A hub asks for certificates of tails no faster. | The next waits |
| Rebuilds; `sample` requests | 2; 256 at once | The next waits; HTTP 503 |
| Computed columns in memory | 12 MiB, 3 s | Computed again |
