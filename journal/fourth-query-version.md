# The fourth version of the queries

Testers showed eleven wrong answers that only a hub can see, since their halves come from units that never meet. The manual called most of them limits. So the rules change once more, and
[as last time](third-query-version.md) only toward doubt. Every value, status and winner is as in version 3, and `FrozenAnswersTest` holds versions 1 to 3 to their old hashes.

| Change | What it catches | Needless doubts that it brings |
|---|---|---|
| `disputed_cancel` | A receipt that comes after its truck's cancellation | The receipt of another depot's truck with that ref |
| `unsure_name` for a ref of two units | Two trucks that arrive as one | One of them, entered twice |
| `unsure_name` for a numbered word | `pending 1` | `Oxfam 7`, entered twice |
| `look_alike` by stems of keys | `R12.`, `R-12`, `7` for `007` | Keys that truly differ only so |
| `entered_twice` for a bare number | `1008` beside `WB-1008` | Two series that meet in one sum |
| `entered_twice` for a cited digest | A waybill that the importer may not store in the clear | As for cited cells |
| `imported_twice` by loads | One ledger under two names | Two ledgers whose only rows on a key agree |
| `dropped_row` | A row that is split, mended or dropped while a form has it | A row that is dropped because a form has it |
| `presumed_counted` for a later date | A row that was typed ahead of its truck | An undated row with a waybill, written again with no history |
| `reused_id` for a take | A restored unit's take under a cancelled ref | None known |
| `unmatched_id` | It was only the hub's word | None new |

## Keys that may be one

A look-alike key has no count to end its doubt, so a wrong match hurts more than for a waybill.

| Option | Result |
|---|---|
| The stem of waybills | Reasoned. It joins `blood/O+` with `blood/O-`, `1.5` with `1.05`, and `floor/-1` with `floor/1` |
| A list: a final full stop, and leading zeros | Each such list has been followed by another script |
| **Drop all punctuation that neither parts two numbers nor signs one, and zeros that lead** | Chosen |
| Also `12` for `R12` | Reasoned. It is no equivalence, so the index could not file keys by it, and `1` would doubt `tent-1` |

The index and the merge file keys by the new stem, which is a function of the fold, and an older version filters what it finds. What settles a report still goes by the fold, since that decides values.

## Placeholders

`pending 1` and `TRUCK-1` have one shape, and the guide tells people to use the second. A rule by the length of the word alone would doubt every truck that a form and a ledger both have.
Two things tell them apart: a code is in capitals and joined to its number, and a truck has a take. Five short words such as `tbd` remain a list.

## Trucks

A take has only a hash of its ref, so each named delivery is filed under the hash of its name, for its whole kind. That entry is written with no look-up.

| Option | Result |
|---|---|
| Doubt the receiving sum | It needs no entry for deliveries. But that sum is right, and the sender's would still give a go |
| Search the kind, as `--cancel` does | A look-up for each sum of the kind, at each read |
| A label that flags its holders, as names have | Every waybill with two items would be flagged, and judged at each first read |
| **Entries that touch nothing, looked up at each read** | Chosen. Only cancelled takes since the count are looked up. For two receipts under one name, only once the kind has a ref of two units |

An audit of one key must now hold the kind's takes and named deliveries too, though not their series. So a receipt is withdrawn only by its own id or stated origin, which needs no copy to be held.

## What it cost

The index is rebuilt once. `IndexBench` indexed a million records on four cores of a busy machine:

| Records | 0.5.0 | Now |
|---|---|---|
| Each has a request id, and none a name (one run each) | 28.6 µs of CPU each | 29.8 |
| Every add is named as `WB-N`, and every key has a dash (three runs each) | 27.4 to 27.6 µs, and 134 bytes on disk | 44.5 to 44.8 µs, and 225 to 251 bytes |

The second is the worst case, and was made by changing the bench's records. At 20,000 a second it is a third of a core more. It is spread over the number's label, the truck's entry and the key's stem, and no one step has over a sixth of the samples.

### Winning it back

`IndexBench 1 --request-ids --names` is that case. Two builds ran side by side, on two cores each of a machine that was far busier than above, three times:

| | µs of CPU a record |
|---|---|
| 0.5.0 | 54.5, 53.5, 52.5 |
| The fourth version, as first built | 74.1, 72.7, 70.2 |
| **Now** | 63.8, 62.2, 55.9 |
| Now, with the filters of RocksDB's newest files pinned | 63.0, 61.8, 55.8. Not kept |

That is a little over half of the loss. The changes were timed together, so their parts are from two profiles of 2 ms samples:

| Change | Samples before; after |
|---|---|
| Stems, numbers, marks and citations by loops, not by patterns and streams. `StemsTest` compares the first three with the patterns | About 2,800; under 1,500 |
| A name whose fold is new is not looked up, since all who hold a name hold its fold | 4,300; 2,900 |
| An epoch's batch is made at its full size, and no key is looked up twice as it is written | Not measured apart. Growing the batch was 49 of the writer's 168 samples on sixty machines |

A count with a name and a device had joined that name without its fold. Nothing reads it there, so it no longer does.

What is left is the number's label and the truck's entry. Look-ups that find nothing are over half of the indexing thread, since each asks the filter of every new file.
A filter of our own in memory would end that for the first ten million keys or so. It was not built, because it would help this benchmark and not a store of 200 GB.

## Wrong guesses

- **That an imported row has no name unless a column gives one.** Every added row has one, made from a hash. The rule for two ledgers would never have fired, and a ledger with no times was doubted when another unit wrote it again.
  `EditedLedgersTest` showed the second. Made names are now told by their form.
- **That a cancellation with a receipt is always wrong.** `--despite` says that the receipt is of another truck, and `CancellationTest` demands no doubt then. The cancel now carries those keys.
- **That decisions needed no new version.** A dispatcher of 0.5.0 goes on at level 0.5.1, which it does not see, and asks by version 3. Its decisions would have been audited as invalid. So version 6 needs version 3, and the new version 7 needs 4.
  For the same reason a mirror names its version in its request.
- **That a name's takes could share a list with its deliveries.** The merge then read every add of a name once for each of them, and 240,000 had not ended after nine minutes.

New draws in the checker's random histories also found an old difference. For `lacked_cut_off`, the JavaScript merge passed over a spare copy that a sheet leaves out. The specification and hubs list it, and now it does too.

## Not taken

A forked log can contest a key with its own past. To end that would change values, which all versions share, and a contested key is no wrong go.
