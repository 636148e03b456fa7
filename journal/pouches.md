# Pouches

## The problem

A driver could carry an export out, but nothing back, so the unit said `NOT SAVED` for ever. The unit had to be stopped. `ingest` needed an admin's token and skipped the limits on forks and room. And the stick held every record, with the keys of erasable ones, in the clear.

## How a hub takes one

| Option | Verdict |
|---|---|
| `ingest`, with the limits added and a way to ask for receipts | A second copy of every rule that binds a unit, which each later rule must remember |
| The courier runs the unit's side of a link, from messages that were signed in advance | Needs a new handshake, and the courier could read the records |
| **The hub opens the parcel, and plays the unit in a session with no connection** | Chosen. `CarriedSession` enters where a socket's events do, so saving, sharing and every limit are unchanged |

One request has one parcel of about 512 KiB, and nothing is kept between requests. So a courier can move to another hub at any point, and damage costs one parcel.

Two things that a unit does had to be done for it. Hubs pass receipts on unchecked, so the stand-in checks them and names a peer that sends bad ones, or else one liar could block every pouch. And a manifest may list a head that the unit
signed at another time, which a unit signs again to check. The stand-in asks again, and then gets receipts for the bare entry.

## Who checks the receipts

The unit must. I first meant to encrypt them, and to let the courier wipe on the hub's word. But then a lying home hub wipes every pouch, each trip of days is wasted, and a depot that is flooded meanwhile has lost its only copy. So the courier checks them too.
The price is that heads and the hashes of files are in the clear.

A file's receipts are for a nonce, which a linked unit keeps in memory. A pouch outlasts that. The nonce is now a hash of the unit's signature over the file's note and its modification time. It needs no state, and old receipts cannot delete a file that was lost and attached again.

## What `put` may delete

No records. My first plan replaced the unit's earlier parcels. But a laptop that dies after a `put`, and is restored from a backup, would then overwrite the only copy of its last records. A parcel is named by its start and its root, so the same records overwrite themselves and another branch does not.

## While the unit runs

The running unit only encrypts what is due, and notes durably how far its log has left. That note could fail unseen for exports, and here it must not. The command then reads the outbox with no lock, since those records can no longer change. So the unit's process needs no access to the stick.

## Mirrors

The courier's token reads nothing, so the unit's token must order the mirror. Its secret cannot go along, since a lying hub could use it. The token's key signs the request, which names the unit, and the edition is sealed to that unit. A hub's own token is a bare secret for one hub, so it cannot order one.

The request comes back with the edition, under the unit's signature. So the unit knows its own challenge without storing it.

## The invariant

`PouchModelTest` has real units and the real courier. Its hubs sign only for what reaches them, but for one that keeps nothing and forges the rest. The carrier loses, damages, replays and forges files. It draws restores, revocations, grants, sealing, erasure,
new hubs, kills and failing disks. `PouchCommandsTest` covers the real hubs' side.

Eleven spoilt versions each fail it. The first seeds vary a little between runs, since ciphertexts decide the order of files.

| Spoilt version | First seed |
|---|---|
| Receipts count for a head that the unit did not sign | 3 |
| They count for another branch of the same size | 0 |
| Their signatures are not checked | 0 |
| The courier wipes on the hub's word | 0 |
| A file's receipts are not checked | 5 |
| What has left is noted only in memory; only on disk; or the note may fail | 0; 0; 11 |
| Nothing is encrypted late | 0 |
| `take` does not sync | 0 |
| An edition need not answer the unit's own order | 1 |

Four of them passed at first. Each needs several rare steps in a row, such as a backup, a trip, a restore and as many new records, and independent draws almost never lined those up. The test now draws such sequences whole.

## Measured

One run, with five cold hubs, the unit and the command on four cores. The unit was running, and had 100,001 records and a file of 50 MB, which made 137 MB in 274 parcels.

| Step | Seconds |
|---|---|
| `put` | 7.5 |
| `deliver`, after an earlier one was killed at its fifth parcel | 41.5 |
| The same pouch again, from a copy | 13.5 |
| `take` | 2.0 |
| `deliver` with three of five hubs down, until it gave up | 41 |

Parcels go one at a time, so a long round trip adds itself to each. That has not been measured.
