# Erasure

Casualty reports name people, and nothing could take a name out of a log that every hub holds and every proof hashes.
The design encrypts each record under a key of its own and wipes keys. This page is about where those keys live and how an order finds them.

## What an order names

| Option | For | Against |
|---|---|---|
| A request record in a unit's log lists the keys, and the order names that record | 60 bytes of roster for any number of people | A hub can judge a keyless record only once it has the request. That may lie later in the same log, or behind another keyless record, so an emptied hub can wait in a circle. Units, exports and checkers would each need the request and its path too |
| **The order lists a 16-byte hash of each key** | "Is this record erased?" is a function of the roster, which every node, export and full proof has. Forks and restores need no new rule | 16 bytes a person in every full proof |

The second was built. A thousand people cost 16 kB, beside a proof of 341 kB at the peak. Erasing in bulk is by age, which costs one record.

## Where a hub keeps keys

The first plan was a file of keys beside the segments. It was not built: a receipt must wait for the key, so each commit would sync one more file, and the commit
thread's two syncs were already a fifth of a quiet hub's CPU. It would also have needed its own recovery, scrubbing, mending and index.

So a key lies in its record's own block. It is synced, checksummed, scrubbed and mended with the record, at no new cost. The difficulty is that wiping it changes bytes
under three checksums: the block's, the batch's in both copies of its header, and by way of that header the checkpoint's.

A CRC is linear. If the key is followed by four bytes that make the twenty a multiple of the polynomial, then zeroing them changes no CRC-32C that covers them, whatever
lies around. So a wipe writes twenty zeros and nothing else, in segments, in runs kept beyond a gap, and in outboxes, whose frames have the same checksum. Two things follow:

- Half a wipe does fail the checksums, and in an outbox that would be damage to unsaved records. `SlotWiper` notes the offsets first, and an opening finishes.
- No checksum would notice a wipe in the wrong place. So no offset is remembered from one order to the next: each wipe parses the bytes again, and asks the order about the record that it finds.

## Finding the keys

The query index knows only the records that a frontier lists. Keys also lie in runs that were cut off for a bad head, given up as damaged, kept beyond a gap, or stranded by a lost table.
So `KeyFinder` reads the segments. Where a batch has rotted it asks the trees for the live records, and searches the bytes between them for slots, which their check makes recognisable.
Searching all bytes that way would be simpler and wrong: a blob may hold an export, and zeros written into it would corrupt a signed record at every hub, unseen.

Reading everything for each order would take hours on a large store. An index kept on the write path would cost every record something, and have its own crash cases. Instead the first
order that reads a segment leaves a summary of it, of 8 bytes for each distinct key.

Nothing on a hub's disk says that an order is done. A backup of a running hub can have the segment from before a wipe and the note from after it. For the same reason a summary names its
segment's times of creation and last change. The first alone was tried, and would have missed a backup copied over the old files.

## Traps

| Trap | Rule |
|---|---|
| The only hub with an order tells a unit and is destroyed. The unit has wiped unsaved records, which no other hub will take | A hub that refuses for that reason is shown the unit's roster next time. Keeping unsaved records' keys until they are saved would have left them on a cut-off tablet for weeks |
| A peer sends a keyless record before the order has arrived | It is dropped and pulled again, and nobody is suspected |
| Shares were named by hash and kind. A unit could name another's photo in a backdated record, and have an expiry delete it | A protected record's shares are also named by its key and time, which the coding's signers check |
| A stripe's size comes from the lengths in the tree, which now include the slot | Stripes have the slot too, empty |
| A record rebuilt from stripes has no key | The hub takes the key that lies beside its own damaged copy. With none, it stays damaged |
| An order arrives during an export, whose roster has been written | The export fails, or it would look like withholding |
| An audit of an old proof meets a record that was erased since | It fetches the present roster, and checks the order |
| An outbox's note of finished orders let a key that was appended just after an opening stay for good (found by `sim --erasing`, seed 39) | The note never covers the last file |
| A batch that the disk refuses is written again in a new segment, and its first copy stayed in the old one, at no address (found by 16 of 599 seeds) | A wipe cuts that off first |
| Rot in a record's header hides whose key follows it (3 of 938 seeds) | An order is not done until that record is mended. If no log needs it, its slot is wiped whoever it was for |

## Why stripes cannot restore a protected record

Whatever can rebuild a key can undo its erasure. These ways to give stripes the keys were argued, and none was built.

| Option | Why not |
|---|---|
| Code the keys with the records | Each order would change a stripe, and so its certificate. Until `b + 1` hubs had coded it again, and for good in any third of the hubs' backups, the old columns would give the key back. A hub that has wiped could not make the column that a hub which has not heard expects |
| Code the keys apart, with no certificate | The same, less the certificate. A hub cannot take one key out of a parity column once it has lost the others |
| A second whole copy of the keys beside each column | It helps only a hub that loses its segments and keeps `columns/`, on the same disk. It doubles the places that a wipe must find, and a missed one is a broken promise |
| Store the rebuilt record with no key | It would be a withheld record that passes for an erased one, under a `complete` label |

No promise rests on this. A hub makes its column from its own whole copy, and signs no receipt without the keys, so a saved record has as many keys as copies.
Stripes matter only after every one of those is lost or withheld. It is in [the limits](../docs/reference/limits.md).

## What it costs a hub

`scenario one-hub` played `peak.json` for 70 s, as it is and with `"sealed": true` on casualties, which are 30% of its records. Those then have the keys and sizes of sealed
records, with random bytes for ciphertext. The two ran side by side on a busy machine, with no order on the roster. The figures are µs a record over the second half.

| Pair | Plain | Sealed | Without `datagrams` and compilers: plain | Sealed |
|---|---|---|---|---|
| 1 | 55.1 | 55.4 | 37.2 | 37.7 |
| 2 | 56.4 | 53.3 | 37.2 | 36.7 |
| 3 | 56.1 | 55.5 | 37.1 | 38.1 |

In a fourth pair the machine was so crowded that neither hub kept up. The totals flatter sealing: its hub sent 19 to 48% fewer packets each time, for a reason that was not traced.
It received 2 to 6% more, and allocated 7 to 9% more. Charging `datagrams` the whole 6% on top of the worst pair gives about 3.5%, against the limit of 5%.

A plain record has the same bytes as before on the wire and on disk, and costs a few null checks, which were not timed. Nor was a wipe of a large store.

## The simulator

Of the seeds 1 to 998 with `--erasing`, all pass but 626. There a unit is enrolled on a branch that is abandoned as 0.1 did it, and is enrolled again by a later fork's resolution.
That was [a fault of `resolve-fork`](bugs/resolve-fork-revives-dropped-unit.md), not of erasure.
