# Sharing proofs between reads

## The problem

A proof is 150 to 360 KB at 900 units and takes milliseconds to build. A hub must serve 2,000 queries and 20 fresh proofs a second while it ingests, and every answer needs a label that is true when it is sent. A proof for each read is out of the question, and a cached *label* goes false without anything changing: time passes, or the disk turns out to be damaged.

## What was chosen

- **The proof is shared, the label is not.** A proof holds no label and no age. Each answer gets its own attestation, one signature, worked out after the index has answered.
- **One thread builds, and only when someone reads.** Ordinary reads share a proof for 100 times its build time (at first 50), clamped to 20 ms to 1 s. While reads keep coming the next one is built in the background; a read after a quiet spell waits for a new one, so that `append` followed by `query` does not show a stale copy.
- **The build time is the least of the last four.** By the last build alone, the first cold one would set a 1 s interval on a small cluster.
- **Fresh readers wait on that same thread.** Each new view wakes it. It tests only the waiter who asked first, since a view that is not current for that moment is current for no later one, and one build serves all that it satisfies. `covers=` is a size comparison before that test, so the time to a proof that holds a record includes no polling.
- **Eras withdraw proofs.** The era rises when damage, a lost mark or a roster fork begins or ends. Every kept proof names its era, so nothing has to be cleared, and a build that was under way cannot bring an old claim back.
- **A cursor names a proof, not a frontier,** which would be 40 KB. `decide` uses the same mechanism to read several keys at one frontier.

Not built, so not measured: a proof for each read; a timer that rebuilds with no readers; a thread for each waiter that tests every view.

## What the measurements changed

I guessed that building proofs would be the cost. It was not. In a profile of a hub under 2,000 queries a second, 12 of 638 samples were in the prover, 129 in the index and 125 in making and writing JSON. With Zipf keys the hot `set` key has a candidate from each of the 900 units: 80 KB signed, and 239 KB as JSON.

So large answers are now kept by (state root, query), with their JSON already written; base64 uses the JDK's encoder; and `canonical_only` lets a reader that decodes the signed answer skip the JSON.

The runs below had 2 hubs on 4 cores each, 900 units and 3,000 `set` records a second over 10,000 keys. A scratch client sent open-loop queries (Zipf 1.1) to one hub for 6 to 8 s a row. They are single runs on a shared 32-core machine at a load average of 85 to 130, so they rank the options and are not headline figures. Cores are the whole hub's; with no reads it took 0.9 (1.4 in the first row's run).

| Reads | A second | Cores | Builds a second | p50 / p99, ms |
|---|---|---|---|---|
| JSON, before these changes | 500 | 2.05 | 0.9 | 4,789 / 7,012 |
| JSON | 500 | 1.93 | 1.5 | 8.9 / 240 |
| Canonical only | 500 | 1.55 | 3.3 | 4.5 / 50 |
| Canonical only | 2,000 | 2.09 | 4.2 | 3.6 / 155 |
| JSON | 2,000 | 2.25 | 1.0 | 2,579 / over 1% failed |
| JSON | 3 | 0.99 | 2.5 | 11.7 / 38 |
| JSON, at a past frontier | 200 | 1.41 | 0.2 | 4.2 / 23 |
| Fresh proof, 150 KB | 20 | 0.97 | 20.1 | 27 / 65 |

The first row's run also ended with records unsaved; the other passed its history check.

No row met the p99 of 20 ms, and at a few reads a second most reads paid for a build, as the sixth row shows. What heavy reading does to writes is in [reads beside writes](reads-beside-writes.md).

## At 60 hubs the proofs were the cost after all

That profile had two hubs, so two witnesses. On real machines, with 41, the prover took 14% of a core for one fresh read and ten queries a second, and a query's p99 was 106 ms.

**Building.** For each witness the hub looked up 900 prefixes three times over, and hashed a whole state tree. But witnesses agree on most logs. Each distinct prefix is now looked up once for the check and once for the writer, and `StateRoots` hashes each distinct subtree once; the checker uses it too. A waiting reader's test, which runs every 2 ms, now compares sizes only. It used to check signatures and roots, of witnesses that the build might then not choose.

In the model of [proof encoding](proof-encoding.md), run side by side on a crowded machine, in ms of CPU time:

| | Before | After |
|---|---|---|
| Build, no lag | 33 | 19 |
| Build, lags of up to 800 ms | 39 | 24 |
| Check, no lag | 67 | 55 |

I had counted hashes and expected a fifth. Hashing was only part of it: what remains is spread over cache misses in 900 trees, placing 37,000 entries, and the state roots, at a fifth of the build. A hash map as the writer's memo of prefixes was a quarter of the build by itself; a short list for each log replaced it. By their cost, half of a check is the heads' signatures.

**Queries waited in two places.** A read that came more than one interval after the last one waited for a build. And every new proof, even one built for somebody else's fresh read, was at once the shared one, so the next query waited for the index to reach it, and every hot key's answer was made again. `CommonProof` now keeps the ordinary readers' proof apart from the newest. The next takes over only when the index can answer at it, and until then the old one serves for as long as its label is true.

| Rule for moving on | Outcome |
|---|---|
| A timer that keeps a proof ready | Not built: a hub would work with no reader |
| Never wait while the last proof is `complete` | Not built: `append` and then `query` could show a copy 30 s old |
| Wait only after a pause of four intervals, at most 2 s | Chosen |

A fresh *query* also moves the common proof on, since its index wait is already paid, and a reader would not expect the next answer to be older.

**On the event loop,** auditing each peer's state root every 2 s came to 30 audits a second of 0.8 ms each. There are now at most seven: a hub on the rarer side of a fork learns of it from nearly any peer. I left the 7 KB of sizes that each kept inventory holds. They are up to 10 MB that a collection must copy, but every user of them is a tight loop over a plain array.

On 44 real machines at peak, two runs then gave a query p50 of 7 ms and a p99 of 64 and 68 ms. That still misses 20. In a 13 s profile of a hub from an earlier run there, no single part of a query stood out: the hub's collections took 7 to 24 ms twice a second, half of the HTTP thread's samples were still interpreted at ten requests a second, and the reader checks proofs on the same four cores. The lab's reader had also stopped asking for the JSON rendering, which it never read, so part of the gain is that.

[Proofs at peak](proofs-at-peak.md) and [queries at ten a second](cold-queries.md) take this further.

## A fresh read on an idle cluster

It waits for this hub's next inventory, and then for the next of `R - 1` others: up to two idle periods of 1.5 s. Ten such reads at 60 idle hubs on one crowded machine took 1.4 to 2.5 s, and one 4.6 s. The nonce must leave after the question and come back, so with nothing sent on a read's account the only lever is the idle period, which is idle traffic. An inventory sent early for a read would halve the wait. I did not build it, since "a read sends nothing" is what shows that a proof is no round of agreement.

One wait did go. A hub counted its own inventory only from the one before, as if it needed an echo to know when it had made it. With a short `--fresh` it therefore listed itself as unheard, and asked for one hub too many.

## Smaller choices

- **An index that is far behind.** The first version waited and then refused with 503, which breaks the rule that a read is always answered. It now answers `provisional` at the frontier that the index has reached.
- **A decision is signed twice.** Its log's head already covers it, but a proof file has no path to a single record, so an offline auditor would have had only the serving hub's word. The blob carries the dispatcher's own signature.
- **Contested is never a go.** At first a contested key passed if every candidate met the requirement, for fear of blocking a road that two units call open in different words, and of teaching dispatchers to override. That broke the stated rule, and the other words can matter (`open`, and `open` to 3 tons). Now someone must read both and `resolve`, or override on the record.
- **A hash does not name a label.** Proofs were kept by hash alone. Just after a restart a hub's current proof has no witnesses, and so has the same bytes as a past proof of that frontier. In a fault run, 1 of 165 historical answers had a provisional second page; the reverse was possible too. A cursor now says which of the two it is from.
