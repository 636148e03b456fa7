# `--force --give-up` never takes effect once the last copy of a record has rotted

Status: fixed

**Found by** a review of forced changes, for a cluster that was forced down to one hub, and by the independent test of the operator's tools, for a survivor
among lost hubs. Both were repeated on processes.

**How it showed.** The hub answered no query, refused to export, and saved nothing, for good. Declaring the loss changed nothing. Only wiping it would have.

**Cause.** A hub gave damage up only when `R` other hubs that count lacked it. Here there were none: with `f` and `b` of 0 there are never `R`
others, lost hubs wait for the damaged one, and two hubs with the same rot wait for each other. That is right as far as it goes, since the record may have
been saved. But nothing listened to the one party that may give a saved record up.

**Fix.** A hub that has yet to settle after a forced change cuts the log back, if the change does not expect the record, and `R` hubs, [itself among
them](give-up-waits-for-hub-that-is-down.md), lack it or are damaged in that log. They need not count. It first waits `max_age` for a copy. A change signed with `--hub` expects the record, so it takes `--give-up`.

| Option | Why not |
|---|---|
| Give up after some time, with no authority | A backup may have the record, and a proof would lack a saved one with no mark |
| Mark the hub lost, as other damage does | A lost hub needs a sound one to recover, and there may be none |
| Cut the log and say nothing. Built first | The simulator objected: an inventory listed less than an earlier one of the same standing |
| **Sign a loss notice, and settle afresh, in one write** | Old receipts and inventories are void, and nobody waits |

**Cost.** A log has no holes, so the records after the rotten one go too, unless their unit gives them back. The simulator's `ListingCheck` now lets an inventory
shrink after such a notice.

**A surprise.** One rerun mended itself. With one hub, a column is the whole stripe, and it had been coded in time.

**Test.** `LastCopyTest`. Its four sizes all stalled without the fix. The script `give-up-waits-for-rotten-record` now exits with 0.
