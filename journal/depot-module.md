# The depot module

## The problem

`client` held the unit and also waybills, spreadsheets, counts and dispatch. The gateway for phones and the authority's rules lived in
`cli`, and threw its exit codes. Six of `cli`'s packages formed one cycle, and `client.unit` and `client.decision` another.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Package names | `muster.depot.*` for all: every program that decides or imports would break for no gain | Those that were in `client` keep their names. A program changes one Maven dependency. Only phones, which nobody embedded, are renamed |
| A unit must encrypt a queued decision as the kinds that it judges are | Keeping that in `client`: it needs 15 of the package's 25 classes. A hook that callers set: one that forgets sends the decision in the clear | A `ServiceLoader` service. Without it, the unit holds a decision back while any kind is protected, and says why |
| The gateway used three classes of the hub | `depot` depends on `hub`: an embedding program would get RocksDB | The three are in `api`. Netty and the other server libraries are optional there and in `depot` |
| `Main` knows every command, and every command knew `Exit` and `Output` beside it | Moving `Main`, which the launcher names | What commands share is `cli.shell`. `cli.source`, `cli.transfer` and `cli.serve` end the other cycles |
| How to split `Outbox` | By feature, which would spread one monitor's state over several classes | By lock. `StoredLog` is what the monitor guarded, and `Outbox` orders appends and syncs above it |

`Unit` keeps its public methods, and passes them to classes that write, settle, erase, follow the grant and give the status. `CheckedRows`
gave up naming, hashing and clashes. A "delivery" is now only goods: the commands' options are `SendOptions`.

The wrong guess was that the depot layer sat wholly above the unit, so that the move would be only of files. One import said otherwise, and it guards a secret.

## What is left

- `client` still knows the stored form of an imported row (`RowHashes`, `RowNames`), since late encryption rewrites those records.
- `cli` keeps rules that end in its own kind of failure: `SubmissionCheck`, `Survivors`, `StrandedHubs` and `ErasurePreview`.
- `PhonesTest` starts real hubs, so it stays in `cli`, and some of the gateway's classes are public only for it.
