# A trial of the fixes for undone seals, closing and paced confirmations

It ran real processes for half an hour, on four cores of a very busy machine. Each case ran once, unless it says otherwise.

## Found

| Find | Measured | Status |
|---|---|---|
| A stolen key opened a record that was still queued under a seal which the recovery missed | Two runs. If the recovery had seen the seal, the key opened nothing | Fixed. The script is right on the fix |
| The `resolve-fork` that a unit asks for signs a thief's order to erase, names no key, and lists the order as undone | Two runs. Another unit's saved record, which every live hub still had, was erased. It stayed if the unit never heard of the order | [It now names the keys](bugs/resolve-fork-signs-thiefs-order-unseen.md) |

## What held

- **A thief's branch.** It sealed two kinds and replaced the authority's key. The unit refused the one of those kinds that it tried, and wrote another kind. After `resolve-fork` it wrote the first again, and none of the thief's three keys opened the new records. The returning hub was complete.
- **A restore with a recovery.** After the printed step, the reader opened the saved record at two hubs and from an export. A second recovery passed the key on to a new reader. With a seal, an order and an enrolment all missing, the step asked for `--force`, and then worked.
- **The key's way to the hubs.** It arrived by `flush` over a link with 600 ms of round trip, at 19.2 kbit/s, and at 9.6 kbit/s with 5% loss, where `flush` exited with 3. It also arrived by `ingest` of the unit's file.
- **Late seals.** Two erasable records of nearly 1 MiB, one by its value and one by its blob, were sealed and saved. No plain text was on the unit's disk or a hub's, before or after an order erased them.
- **Stopping a unit.** It got SIGTERM 18 times, with six writers and a stalled request, and at times frozen hubs, a photo of 8 MB, a late seal or an order. It always ended in 1.4 to 1.6 s. The run of 15 stops was checked to the end, and all 6,988 acknowledged records were at a hub.
- **Paced confirmations.** A hub with an uplink of 256 kbit/s gave a mirror of 2,001 keys while it was busy. The table has the seconds.

  | The hub was sending | Before the fix | After |
  |---|---|---|
  | Six photos of 1.5 MB | 14 | 14 |
  | Twelve records of 500 kB | 11 | 16 |
  | 40 small records a second | 14 | 29 |
  | 100 small records a second | 19 | 36 |

- **Faults.** The independent checker passed a run with nine hubs and 21 faults: kills, a pause, partitions, starved hubs and a unit's kill. It had 8,724 acknowledged records, 1,805 reads, 96 decisions and 196 files. The slowest acceptance in its one isolation took 5.0 s, and the slowest recovery 38 s. It drew no thin link and no withholding hub, so it says little of failover from a withholder, or of shares on thin links.

## Leads

- A retry of a record of nearly 1 MiB, with its `id`, is refused as too large once its kind is sealed, though the first is saved. The advice to send an attachment would then write it twice.
- A unit's progress listener that waits for another thread's `close`, as `System.exit` does with a shutdown hook, would now deadlock. Its documentation says that it must not block. Not run.
- The first copies of a request are not paced, but count against the pace. So many mirrors at once could keep a hub from asking further hubs or asking again. Not run.
- A pouch seems not to carry an undone branch's key, so a unit with no link needs the `ingest`, which the guide's three commands leave out. Not run.
- Several undone branches in one file, and a full disk while a unit stores one, were not tried.
