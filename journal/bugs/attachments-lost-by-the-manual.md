# Three procedures of the manual lost attachments

Status: fixed

Found by a review that followed the manual on real hubs, before any release. All three are fixed, and `AttachmentsTest` has each.

| What happened | Cause | Fix |
|---|---|---|
| Hubs were stopped when `roster submit` said that they may be, and 8 of 20 saved files were gone | Only `safe_to_stop` knew of shares, and the test waited for that | The hub asks each retired one in reach before it says `handed_over` |
| A photo on its way during an export was in no later export `--since`, and all exited with 0 | An export covered only the attachments of its own records | It exits with 3 and lists what it lacks, and the next takes that list over. `verify` checks the files |
| After a unit's `data/` was moved aside, the photo of a saved record was never sent | A note past the end of the outbox was taken for an append that a crash had cut short | A note is marked once its record is queued. It is then given up only when a current hub shows that the saved log ends before it |

Each time I had tested my own new signal, and not the one that the manual tells people to use.
