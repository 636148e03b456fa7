# Writing records again as copies

**The problem.** 0.3's `carry` put fake record ids in its first copy, and rewrote the references of the others. What another unit had superseded came back, a raised cut-off counted records twice,
and a unit beyond a gap needed the authority and a new key. Now each copy names its original, and the merge counts one of them. `CarriedLog` lost its marks, twins and renamed references, and streams with no spool.

## What did not go

- **Retries of records that stand** are still left out by the unit. A request id belongs to its log, and judging a copy in its origin's log would cost the index a second look-up for each.
- **Copies must be the successor's first records.** The merge would count them once anywhere. But an old report would follow a newer one, and a delivery that someone has typed in again has no origin.
- **Below release 0.4,** records are carried bare, unless one supersedes another.

## Under the same key

`muster carry UNITDIR` mends [a gap](bugs/j24-gap-that-nobody-fills.md) and [a ninth branch](bugs/j30-ninth-branch.md) in one way. It opens an empty second outbox, lets that move up to the end of the
saved log as a restored unit does, and appends the copies. It needs no token, no authority and no new message.

| Option | Why not |
|---|---|
| Move `data/` aside first | A kill would leave queued records where no command looks, and `flush` would exit with 0 |
| **Replace the outbox once the copies are saved** | Chosen. Before that nothing has changed, and a second attempt's copies count once. A kill during the replacement leaves what a restore would |
| Let a running unit do it by itself | Apps hold positions, and a record is saved once `saved` has passed its own. After the move those positions name other records, so a lost record could pass for saved |
| Let `flush` do it | The better cure is to ingest a backup, which brings the lost records too, and only the operator knows whether one exists. If it comes afterwards, the log has two branches, and `set` keys are contested |

The unit's message of trouble names the command.
