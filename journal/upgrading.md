# Upgrading from 0.1

**Problem.** The changelog's steps had been reasoned and never followed. The fixtures of 0.1 had no forked log, no published revocation and no
resolved fork, and those are where 0.2 changed the rules. An operator could not see which nodes were left.

**The rehearsal.** `launch/upgrade/run` builds 0.1 and runs real processes of both releases. Its main cluster has five hubs, of which four
save and three prove, with a forked unit, a revocation, a resolved fork of the roster, a replaced hub, a replaced import, three decisions
and three unsent outboxes. One hub is killed instead of stopped. Every amount is different, so the final sum shows any record that is lost or counted twice.

| Hubs upgraded | 0.1 | 0.2 |
|---|---|---|
| 1 | Saves and proves | Provisional |
| 2 | Accepts and proves | Accepts |
| 3 | Provisional | Proves |
| 4 | | Saves and proves |

Twelve answers of 0.1 came back the same at their frontiers, and passed full audits. Seven small clusters cover the special cases.
CI runs it from 0.1 and from 0.2, in three processes side by side. Among the fixtures, `history/` keeps a hub of each release with the answers that it gave.

**What it found.** No stored format was misread. The advice had two faults.

- A cut-off of 0.1 that no hub holds makes hubs `provisional`, and they said to revoke again. `roster revoke` then refused, because a
  provisional hub cannot show that a cut-off is saved. Each rule had its own test, and nothing ran one after the other. The advice now has `--unsaved`.
- "Stop all hubs, install, start" has every hub rebuild its index at once, and no query is complete meanwhile. That took 1,290 s for 280
  million records on a [busy machine](past-measurements.md). A hub is a witness while it rebuilds, so a few now go first, and answer as soon
  as enough others follow. This order is rehearsed, but the time that it saves has not been measured.

A wrong guess: a decision's answer seemed to change at its old frontier. The script had asked once with `-o` and once without, and only `-o` adds the blob.

**Where a peer's version travels.**

| Option | Why not |
|---|---|
| A first message on each link | A node that is refused never sends it, and that is the node to know about |
| In inventories | They are signed and kept, so a stored format would change; and units send none |
| The ALPN name | It tells only the version of the messages |
| **The subject of the TLS certificate (chosen)** | |

Both ends already send one, the handshake binds it to the key, and 0.1 ignores it. The bare name `muster` means 0.1.0. Anything but three
short numbers is dropped, and only keys on the roster are remembered. Two limits: a hub knows only the nodes that have connected since it
started, and a hub of 0.1 that cannot dial shows no version, because it ends our handshake before it sends a certificate.

**Going back.** 0.1 started without a word on a store that 0.2 had used, though it knows neither `roster-owed` nor the new kinds of write.
Batches now have version 2, with the same layout. A hub writes one at each start, and the checkpoint holds a copy of the last header, so 0.1
stops before it changes a file, whether 0.2 was stopped or killed. A new version of the checkpoint would not do: 0.1 deletes one that it cannot read.
