# What a go rests on

## The problem

On real processes, 0.1 gave each of these:

| Action | Result |
|---|---|
| Three retired hubs run from old images | A go on a closed road, which passed a full audit |
| A decision typed in with `append` | "Valid" |
| 60,000 units, or one unit with 300 branches | No decision, and no override: the proof was over a record's 1 MiB |
| No `--require` | A go |

## Retired keys

A proof carries its roster, so no check of the file alone can tell that a later one exists. Expiring rosters would, but the authority is
offline and dispatch would stop with its absence. What is left is what the checker already knows. A unit has a roster and a saved size,
and an auditor can pin a roster; `Trust` is the one test for both.

- The pin may lie on any branch that the proof carries. Demanding the chosen branch would shut out a unit that last heard an abandoned one.
- A retired signer is invalid only under a pin. Otherwise it is named, since proofs that 0.1 accepted must stay valid.
- The unit's own log is compared by hash when the entry ends where the outbox does, which is the usual case, and otherwise by size.
  Refusing a longer entry would give a no-go to every dispatcher restored from a backup.

## A proof of any size

| Option | Verdict |
|---|---|
| Record the proof's hash, and keep the file at the unit | The audit would depend on that device. |
| Cut the proof down to the logs that were read | Any unit may have written the key, so the roll call needs them all. |
| Further records, of another kind | The auditor's one query would no longer fetch them. |
| Further records under the same key, in the same append | Chosen. They arise only where 0.1 failed outright. |

At 60,000 units a proof is 3.3 MB, most of it the roster, and a decision takes five records. Each decision stores that again at every hub.
A hub's reasons are dropped from the value if they would not fit, since a liar could otherwise keep an override off the record.

## Overruled reports

The first idea was to read each key's history. A hot key has millions of records, and all would go into the decision. The index
already finds each branch's latest record and then drops the superseded ones, so the new query keeps those instead. It costs what the value does.

## Recomputing the values

A full audit for each decision would stream the store once for each. Their frontiers are prefixes of one another wherever a log is neither
forked nor revoked, so one stream feeds all their merges, and each prefix's root is checked on the way. Other logs are streamed once for each entry.

I guessed that the stream was the cost, and it was not: each merge hashed every record again to know its id. `RecordBatch` now hashes a batch once
and sorts it by key, and a merge looks only at its own keys and at records with an id or a `supersedes`. On a store of 30 million records, with 20
decisions of six answers each on the hottest sum and the hottest road, in single runs on a crowded machine:

| Full audit | CPU of `verify` |
|---|---|
| One sum, no decision | 65 s |
| 20 decisions, each merge hashing for itself | Stopped after 9 minutes |
| 20 decisions, sharing batches | 222 s |

What is left is the merging of those two keys, twenty times over. Making one such decision took about 0.1 s of CPU at the hub and as much at the unit.

## Taking stock

Hubs hold no locks, so two units can take the same stock, and the manual says so. Within one unit a file lock orders the takes, and
each demands a proof that holds all the unit has queued.

To make a retry safe, the first version read the earlier decisions under its ref. But decisions quote other kinds, so that needs a token
for all of them. Now a decision that takes stock has a request id made from its ref, and the unit's own check of ids refuses a second.

On the local API a no-go is a 422, and fields are never converted. Jackson's default would have read `"override": false` as the reason "false".

## Endless files

Both checkers read 1 MiB, and double that only while the parser's one complaint is that the data ends early. That needs no second, streaming
parser. A file that is well-formed as far as it goes can still make them read the limit of 1 GiB.
