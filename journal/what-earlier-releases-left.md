# What earlier releases left, and what tests it

**Problem.** Users keep files and scripts of 0.1, 0.2 and 0.3. Tests of those had grown one release at a time, and nobody had listed what they cover. The list showed holes, marked * here.
Filling them found no fault.

`launch/upgrade/run` builds each release from the repository's history, has it write files, and opens those with this tree. `FixturesTest` opens committed files of 0.1 and 0.2, so `./check` needs no history.

| What | `stored.test.mjs` | Also |
|---|---|---|
| A hub's store, after a kill | 0.1, 0.2, 0.3 | Fixtures; `history` for 0.1 and 0.2; `rolling` for 0.3 |
| Outboxes with unsaved records, and used ids | 0.1, 0.2, 0.3 | Fixtures |
| Imports: repeated, replaced and undone | 0.1, 0.2, 0.3 | Fixtures |
| Proofs and decisions, with a full audit | 0.1, 0.2, 0.3 | Fixtures |
| Those proofs, by the JavaScript checker | 0.1*, 0.2*, 0.3* | |
| A chain of exports, ingested | 0.1, 0.2, 0.3 | Fixtures, for one file |
| A chain with a fork between its links: verified, read and audited with no hub, and continued by 0.4 | 0.1*, 0.2*, 0.3* | |
| A unit's export, a cursor and a pin | 0.2*, 0.3* | 0.1 had none |
| Tokens: by role, by kind, revoked and expired | 0.1*, 0.2*, 0.3* | Fixtures; `history` |
| A revocation's cut-off, and a carry | 0.1, 0.2, 0.3 | Fixtures; `first-release` for the first rule |

## The manual of 0.3

| Way | Verdict |
|---|---|
| Run the code blocks of its pages | Many have placeholders or `sudo`, and a block that exits with 0 may still have lost a field |
| Compare the printed text | Wording is meant to improve |
| **Run one list of its commands and calls under both releases (chosen)** | Each must end with the same code, and keep every JSON field with its type |

`manual.test.mjs` also demands every command and option of 0.3's help, every path, parameter and property of its two OpenAPI files, and every metric. It compiles and runs its three Java examples.
It does not run the steps that need `sudo` or systemd, TLS with a user's certificate, a stream of changes, a forced change of hubs, or the lab's commands. For those it checks only the options.
