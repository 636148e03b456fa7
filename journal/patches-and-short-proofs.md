# Proofs for thin links: patches and short proofs

With 15,000 units enrolled and 10,000 active, a proof is 1.83 MB, or 15 s at 1 Mbit/s.

## Patches

| Option | Verdict |
|---|---|
| `zstd --patch-from` | The hub must keep whole old proofs, and each reader needs a native library |
| The reader sends its sizes | It works at any hub and any age. But the reader must parse and write proofs, and heads may differ at one size |
| **Copy, skip and add, from the parts that the writer made** | Chosen. Applying one takes ten lines, and old proofs share their unchanged parts |

The hub keeps 24 MB of those parts, and sends the whole proof if the base is gone. That is minutes at a low rate, and about twenty proofs in a busy crowd.
The command takes its base from the file that it is about to replace, so it needs no option.

On four real hubs with those units, at 1,000 records a second, eight patches a second apart took 19 to 132 kB. The machine was overloaded, hence the spread. My
first run got none: the lab's hubs wrap their reads, and a default method had hidden that the wrapper did not pass patches on.

## Short proofs

**The roster is the hard part.** Its keys alone are 480 kB. An outsider needs only the records about hubs, but cannot see that none was left out, since a record's type is inside its hashed body.

| Option | Verdict |
|---|---|
| Those records, with audit paths | Any `b + 1` retired keys could leave out their retirement, and sign for ever. Hubs are retired just when their keys are in doubt |
| Mark enrolments in their headers, and send only those | It still grows with units that join one by one, and does nothing for old rosters |
| Each record counts the changes of hubs before it | The forger shows an old head instead |
| **The first, and `R` inventories without their frontiers** | Chosen. Their standings name the epoch, so a left-out change shows. They take about 310 bytes each |

What is left is that `b + 1` keys can sign anything as of a time when they served. No proof without the frontier can prevent that. A pin does, but an old pin is a prefix of the
whole roster, which a short proof cannot show. So a pin now also has the root of the records about hubs.

**A signer uses the checker's code.** It is sent the witnesses as the full proof encodes them, takes the prefixes' roots from its own trees, and runs the same roll call. Using its own
witnesses instead would need a second fresh read, and a frontier that covers both. It must also refuse a prefix that poses as a branch, which a confirmation could leave to the checker. The request is a confirmation with one more field, so it
has the same choice of peers, retries and budgets.

A short proof answers no challenge. Its bare inventories could not bear that out without their echo paths, and `decide`, which needs one, keeps the full proof.

On those four hubs, a short proof of a key with no records was 1,825 bytes. With 60 hubs it is about 16 kB, by arithmetic, or 0.13 s at 1 Mbit/s. The request took 1.0 to 1.5 s after a first of
2.4, with 200 runnable threads on 32 cores, and the JavaScript checker took 0.2 s of CPU. It has not been timed on a quiet machine or a thin link. Each signer still walks every unit for each witness.

## Measured again for 0.4

One run of each, on a nearly idle AMD EPYC, with 15,000 units enrolled. Patches are from `/v1/prove` with `have`, eight of them, a second apart, 34 s into `muster scenario one-hub scenarios/crowd.json`.

| | Measured | Target |
|---|---|---|
| A patch at 1,000 records a second | 89 to 109 kB, for a proof of 1,532 | 150 kB |
| A patch at 20,000 | 677 to 735 kB, for a proof of 1,868 | Missed at that rate |
| `bench/outsider`: fetching and checking a short proof | 0.29 to 0.31 s, after a first of 0.67. The full proof took 7.5 | 2 s |

The last has four hubs and one unit that has written, and works out the time on a link of 1 Mbit/s from the bytes.
