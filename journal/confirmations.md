# Confirmations

## The problem

[One lying hub could get a go](bugs/j40-go-rests-on-one-hub.md), and three earlier rules for a second opinion each refused right goes during a backlog.
The aim was `b` more signatures on the same answer at the same frontier, for one round trip and 30 ms, with every cell of that table a go.

## Which frontier

| Option | Verdict |
|---|---|
| All that the hub holds, and a lean one only if that fails | It waits for the hub's newest records to reach a peer, and for a timeout in each backlog. Measured below |
| One proof, confirmed at the join of its witnesses | No second proof, but a file would have two frontiers and perhaps two answers, and every checker would need both |
| Two whole reads, and both in the decision | A second 300 kB to build, send, check and keep |
| **One lean proof, and the hub's newest answers beside it, unsigned** | Chosen |

A **lean** frontier is the join of the witnesses' inventories, and of what `2b` peers listed when the reader asked. The second part keeps a plain
`query -o` from missing what was just saved. It is `2b`, and not `b`, so that liars who list a backlog cannot put it in.

A hub lists only what has reached a peer, so I first thought that the witnesses were enough. But a hub lists everything after a restart, and its own inventory is
always the first to come, so each retry would fail alike. `Spread` therefore leaves out a witness whose listing has been ahead of the rest for 400 ms, while the others
can make `R`. Two more things had to be exact that ordinary proofs round up: an entry ends at the listed size and not at the next head, and a forked log has only the listed branches.

**Reads must not go back.** I first kept a lean proof out of the hub's memory of its last proof, since it may have less. But it may also have more, and then a plain read just after a go could
lack a saved record that the go had read. Now the proof after a lean one has all that is held. The other way round, a `query -o` without `--fresh` waits up to 300 ms for the
shared proof's records to be listed by peers, and takes a lean proof only if they are not. That wait is in none of the figures below.

## What the lean frontier leaves out

A closure that only the asked hub holds stopped a go in 0.3, and must still. So while it waits for its peers, the hub answers the same queries from all that it holds. These answers are
not signed, since they can only refuse: if they disagree with the confirmed ones about the terms, the dispatcher makes the read of 0.3 and records that. On a hot sum they always
differ and nearly always agree about the terms, which is why the hub sends the answers and not just a flag.

The dispatcher's own later records are worked into the confirmed answers, and go into the decision. That is exact only if nothing else can have counted them: a name that another
unit used, an id at two units, a count. So for an addition it also reads the key's history, confirmed like the rest. If that is longer than a page, an addition with a name or an id waits.
One without is taken to be new if it is dated after the sum's newest report, which [no count can then follow](bugs/liar-hides-crossed-count.md). A take that is so dated needs no history,
which would put up to 1 MiB into each decision of a busy depot. What is left to the asked hub's word is a count that has such a record and yet is dated before it.
That was [fixed later](bugs/liar-hides-count-of-unsaved-record.md). Sending the records to the peer would close that, but a log has no holes, so its index cannot take them before the backlog.

The search for a ref that has already taken stock is now in the file too. It was a read that a go rested on, and nobody had checked which query the hub had signed.
Peers confirm whatever query they are given, so a liar's best move is a true answer to an easier question. The dispatcher therefore also checks [each reply's question](bugs/liar-swaps-questions.md) and its page's length: with a limit of one row,
a take did not see the `log` beside its sum. One list is still the hub's word: the kinds in which a restored unit, whose token may not read decisions, looks for its ref. It
[always adds those at hand](bugs/liar-hides-used-ref.md).

## The messages

- **One signature covers all reads of a file,** where the first design had one for each. It is one round trip however many keys there are, all reads have the same signers, and nobody can drop the doubts from a file and leave it confirmed.
- **The frontier travels as sizes,** about 3 bytes a log in place of 43, and the peer takes the hashes from its own trees. If it has a fork that the asker lacks, the state root differs, and it asks for all entries.
- **The hub asks `2b` peers at once,** nearest and least behind first, so `b` liars or dead hubs among them cost nothing. After two round trips it asks twice as many more. Requests are routed like inventories, so a hub whose one neighbour lies is still confirmed.
- **A peer works in turns of 20 ms,** one for each asker at a time and `b + 1` in all, and charges each asker's bucket with the time taken. Pricing by message, as other work is priced, cannot tell a key from a whole kind.
- A peer signs its own answers without seeing the asker's. More than `b` that differ end the wait at once, and the hub logs them. Nobody becomes a suspect, since two answers do not say which is wrong.

## Before the roster is at release 0.4

The first upgraded hub has no peer that can confirm, and a new dispatcher may be asking an old hub. Demanding a confirmation then would stop dispatch for the length of an upgrade.
So until the level it is asked for, for 500 ms at most, and not needed. The level is in the proof's roster, which a liar cannot roll back past `R` fresh witnesses,
nor past the dispatcher's own roster. The same holds for `b`, and for the doubts of 0.3. `EasierAnswersTest` tries an earlier roster and those doubts; both were refused already.

## Measurements

**Virtual time.** `scenarios/peak.json` for 32 s with no kill: 60 hubs, 1% loss, and round trips of about 90 ms. A patch to the timed simulator, not kept, added 20 challenged reads
of three queries each second, in turn at each frontier. It charged a peer 4 ms. It has no index, so a real peer's wait for its own is not in these figures. Each cell is the median, the 90th and the 99th percentile in ms, of about 168 reads.

| Records a second | Frontier | To the proof | Then to the confirmation | Of which over the round trip | Proof |
|---|---|---|---|---|---|
| 20,000 | All that is held | 244, 271, 311 | 126, 169, 188 | 35, 75, 98 | 332 kB |
| 20,000 | Lean | 237, 270, 320 | 108, 126, 141 | **17, 31, 47** | 299 kB |
| 460 | All that is held | 180, 210, 246 | 94, 98, 145 | 7, 11, 58 | 163 kB |
| 460 | Lean | 177, 204, 232 | 94, 97, 99 | **7, 11, 12** | 161 kB |

So at peak the median is within the 30 ms, and one read in ten is not. None went unconfirmed. The dispatcher also makes one more request to its hub.

**Real processes,** on a busy machine, so the counts matter and the times do not. Five hubs each had an uplink of 1.6 Mbit/s, and the asked one had taken 100 MB from a unit while it was cut off. With
`--fresh 10s`, all 23 confirmed decisions were goes: the table's four columns, and three each for the dispatcher's delivery behind another unit's backlog, for takes from its own unsaved delivery, and after a restart of the hub.
The slowest took 1.6 s, and the slowest with `--one-hub` 1.7 s. By the end the peers had at most 19 of each backlog's 2,000 records.

One more run had the real index and HTTP, but also a busy machine. Five hubs on loopback took up to 2,000 additions a second, and a running unit decided on one of those sums, in turn with and without `one_hub`.
Of about 115 each, the median, 90th and 99th percentile were 64, 102 and 148 ms with it, and 84, 137 and 190 ms confirmed. That has yet to be repeated on a quiet machine.

My first run of the table piled nothing up at the hub, since a hub with links slows its units down. The dispatcher's delivery then stayed in its outbox, and was a no-go with or without `--one-hub`, as in 0.3.
