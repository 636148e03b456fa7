# What a forced change must still hold

## The problem

After a restore into an empty cluster, one of two new hubs (`R` = 1) answered `complete` with a total of
11,180 of 22,960, while the other held the whole export. The promise was kept, since records on one hub are
not saved, and the runbook said to hold tokens back. But a dispatcher would have been misled by default.
Reading the rule showed a wider case: whenever a forced change brings in `R` new hubs, they can settle on
each other's empty disks, even with survivors in the set.

## Options

| Option | Why not |
|---|---|
| `ingest` waits until `W` hubs hold the records | Hubs are complete, and empty, before it starts |
| Start the new hubs with a flag | Every hub needs it, and nothing says when the restore is over |
| A second roster change that ends the restore | One more trip to the offline key, and it cannot know that all the files went in |
| Name only the export's state root | A hub cannot tell from a root whether it holds more than that frontier |
| **The change names the entries to expect** | Chosen |

A hub settles after a forced change only once it holds those entries. No counting rule changes: every
witness is settled, so whatever covers `R` of them has the entries too. An incremental export lists its
source's whole frontier, so a forgotten earlier file shows as missing records. The price is about 42 bytes
for each unit in the roster, and so in every later proof.

`--force` now refuses to sign with nothing to expect. If the expected records are lost as well, the
cluster would wait for ever, so `--give-up` drops them, as a signed decision that the roster keeps.

## A gap that nobody can fill

If the hubs hold a log up to `j`, and its unit has dropped everything before `k`, records from `k` on can
never be saved in that log. The runbook said to enrol a new key and type the reports in again.

We wanted to keep the key, and found no safe way without a new merge rule. Let the unit fork at `j` and
write its records again: should a retired hub or a backup turn up with `[j, k)`, the first branch becomes
whole, and every `add` with no request id counts twice. Let hubs vouch across the hole: claim 1 is then
false. Only the authority can say that the old records will never count, a revocation says just that, and
a revoked log takes no more. The same key could start a second log, but hubs find a unit by its key, and
the trip to the authority would remain.

So the new key stays, and the typing goes. `muster carry` copies the old outbox into the new log. It
refuses unless the old unit is revoked, the new one has its name (after which no command moves the
cut-off), and the new log is empty. The last makes a repeat harmless, and lets it work out the copies' ids
beforehand, so that a correction goes on superseding what it corrected.

We looked again for a way to keep the key, and it is a true dilemma. The records from `k` on are signed at their positions, and
some hub may hold them. Either they may yet count, and cannot be written again, or someone with the right to say so gives them
up. Forking at `j` for new records only would unblock the unit, but leaves `[k, end)` unsaved for good and needs an outbox with
two branches. Enrolling the same key again saves one `keygen`, and lets a slip readmit a stolen device.

## What an idle unit still has

Walking the runbook for a cluster with no hub left showed a loss that need not be one. A unit had saved two records after the
last export and still kept them, `flush` said "no records to send", and the total stayed short until the unit next wrote. Hubs
asked for a gap's records only on a write. After a forced change they now ask on a heartbeat too, and `flush` waits for that.
Without a forced change they do not ask, since peers have those records and the unit's link is the thin one.
