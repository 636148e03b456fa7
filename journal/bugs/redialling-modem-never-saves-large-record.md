# A large record never crosses a link that keeps breaking

Status: fixed

**Found by** the script `redialling-modem-never-saves-large-record`.

**How it showed.** A modem of 64 kbit/s hung up every 20 s. A record of 250 kB needs 31 s of it, so the unit sent its start again and again, and no later record left.

**Cause.** A record was one message of one circuit, and what had arrived of it went with the circuit.

**Fix.** From level 0.5, a record that is larger than a batch goes alone, in parts of half a batch. The hub keeps each unit's latest partial record
past the end of its link, and says how much it has before its next welcome. The last message brings the signed head, which checks the joined record as it checks any other.

- Batches now follow the link's rate, and start at 8 kB on every link. So no other message is large enough to need this.
- The unit dials the same hub first. If another answers sooner, it asks the first again, and goes back if that has more of the record.
  Without this, five hubs each got the first 160 kB of a 1 MB record, and none the rest.
- A part is named by the record's hash, and not by its batch, so a unit that restarts goes on too.
- Kept parts have one budget of 16 MiB at each hub, and the oldest go first. An open link holds its own, under its reservation, so no eviction can stop a transfer that is running.

**Not built.** Resuming inside the transport would also have served [hubs' links](large-record-never-crosses-a-hubs-modem.md), but a batch is signed anew for each link, so its bytes are not the same twice.
Keeping parts on disk would outlast a hub's restart, and would need quotas and erasure of their own.

**Cost.** 13 bytes for each part. A large record no longer shares a signature with the small ones before it, and the protocol's thread hashes it. Below level 0.5 nothing resumes.

**Test.** `ThinLinkTest.aPhotoCrossesALinkThatKeepsBreakingOnce` and `PartialRecordsTest`.
