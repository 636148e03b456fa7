# Decisions that carry short proofs

## The problem

Each decision stored the full proof that it was made from: every unit's key and head. That is 144 kB with 900 units, and up to 2 MB with 15,000. The dispatcher fetched
it and then sent it back up the same link, and every hub kept it for good. It also asked its questions one at a time, which is a dozen round trips for a take.

[Short proofs](patches-and-short-proofs.md) existed, but a decision could not rest on one. They answered no challenge, could not be audited, and said nothing of revocations or grants.

## The design

**The challenge.** It would be smallest if only the signers checked it. But then `b + 1` retired keys could use old inventories again, and send a truck from a unit with an old roster, which takes
`R` keys with a full proof. So the proof keeps the anchor and the echo paths. The signers also sign the anchor's nonce, or else a liar could put fresh witnesses beside an old, honest claim.
A witness takes 453 bytes as a full proof writes it, and 385 without the two hashes that a checker can work out.

**The roster.**

| Option | Verdict |
|---|---|
| Sign each fact that `decide` reads: revocations, grants, names, protected kinds, the level | A second roster, which every later feature must remember to extend |
| The records about hubs, as an outsider gets them | 3.5 kB each way, and still none of those facts |
| **Sign the roster's entry, and let the unit use its own copy** | Chosen. `decide` gets the very `Roster` that a full proof gives, so no rule of deciding changed |

A unit that is behind gets the missing records in the same reply. My first sketch checked them only against the signed entry. That is circular, since the records say who may sign. They now come under
the authority's signature. The units whose cut-offs are lacking and the dispatcher's own entries are signed as facts, in 45 bytes where a namespace proof takes up to 700.

**The audit.** The sizes of the logs give the frontier, unless a log has forked since. A month with thirty restored units would leave 2^30 choices.

| Option | Bytes with 10,000 active units | Verdict |
|---|---|---|
| Prefer the branch that is dated before the decision | 0 | Wrong for a clone that was offline |
| A byte of each root | 10,000 | A thief can grind a collision |
| A checksum for each 64 logs | 940 | A search in each block |
| **The exclusive or of all roots** | 32 | Chosen. Each later branch is one unknown, and elimination finds about 250. It is only a hint, and the state root is still checked |

Sizes are plain varints. The gamma codes that hubs use for differences take 28 bits for a log of 10,000 records, where a varint takes 16.

**One request.** Some questions follow from other answers: pending records, or a sum at zero beside a set value. Asking all of them every time would cost every decision bytes, and the hub work, for a rare case. So the first request has the usual
questions, and if an answer calls for another, all are asked again. The answers are under a Merkle root, so the decision stores just those that it used, and a mirror can later hand out one key's.

**The default for `query -o`.** Always short would change the files of every small cluster, to spare a few kB. Measuring the link would give one command different files on different days. It is short if the reader
is on a network and that spares 64 KiB. For that to be safe, `--audit` and `--at` had to take short proofs too.

## The invariant

`ShortProofModelTest` gives a forger `b` keys in service, `b` retired keys and all that was ever signed. It mixes each part of its reply from the present, the past and its own making. Whatever the
dispatcher accepts must give the full proof's verdict at the present frontier. Ten spoilt versions each fail it:

| Spoilt version | First seed |
|---|---|
| Witnesses need not follow the anchor | 12 |
| The anchor need not be the signed one | 42 |
| The anchor's chain is not checked | 11 |
| The challenge need not be in the anchor | 5 |
| `b` signatures will do | 1 |
| A witness of another epoch counts | 21 |
| The roster's later records need no signature | 5 |
| Signers leave out the lacked cut-offs | 0 |
| The audit takes each log's first branch | 8 |
| Further questions are never asked | Not noted |

Two of them at first gave no wrong verdict. The forger could not make its own hub echo an honest anchor, so the test was weaker than a real forger. And the merge's own doubt hid the missing cut-offs, until the test compared them directly.

## The long link

I had taken the bytes for the whole problem. With five hubs the proof is 4 kB, and a go over 128 kbit/s with a round trip of 600 ms still took 11 s on a busy machine. A trace of the packets showed why.

- A take first asked for the hub's status, so that takes would not wait for a dead hub in turn. That cost a connection of its own and 9 kB, before the unit had even begun to dial. Now only a take that finds the lock held asks.
- A reader with a cluster token probed its hub after a second, and asked another after two. Its first request cannot finish in under 1.8 s there. It now adds three times the TCP handshake to both waits.

Together they took that run from 11.5 s to 7.5, and the bytes down from 24 kB to 11. They were not timed apart.

## Measured

`bench/decisions/run` with five real hubs, which shared four cores of a busy machine with the command. There was one run of each size, so the bytes can be trusted and the times only roughly.
The decision has two requirements and a take. The last column adds, by arithmetic, the witnesses and keys that 60 hubs would have with `R` = 41.

| | Five hubs | Sixty, derived |
|---|---|---|
| A stored decision, with 900 units | 4.1 kB | 19 kB |
| With 15,000, of which 10,000 have written | 18.2 kB | 33 kB |
| An answer's short proof with those, with its sizes | 16.8 kB, where the full one has 1,831 | 29 kB |
| Its check, once the JVM is warm | 2.2 ms, where a full one takes 1,289 in a new checker | Not derived |
| A go on the thin link, until saved, at a running unit | 3.7 s | About 2 s more |
| The same as a command | 7.5 s, with the verdict after 6.6 | About 2 s more |
| `decide` as a command beside a hub | 2.0 to 2.7 s | |

Most of those logs were short. Each log of 128 records or more adds a byte, and each of 16,384 another, so 10,000 long logs would add 20 kB.

Both times of the command miss their targets of 6 and 0.6 s on that machine, where `muster --version` took 0.7 s. In a profile of `decide`, the compilers took 2.2 s of CPU, and the main thread 0.7, of which the read and its check were 0.08. The rest was
the parser of arguments, native libraries and the roster. `-XX:TieredStopAtLevel=1` took the CPU from 2.7 to 1.7 s, and has not been adopted, since it has not been tried with a large full proof. Commands have since been made to start sooner, and
the archive now rehearses a take and a cluster token.

A signer still walks every log for every witness. In `muster scenario one-hub scenarios/crowd.json --rate 5000`, on two cores of a busy machine, that took 27 to 372 ms in 25 requests, with a median near 90.
A hub gives each peer a quarter of a core, so two hubs can sign about three decisions a second for each other in a crowd.
