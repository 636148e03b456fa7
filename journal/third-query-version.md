# The third version of the queries

The merge had held in 205 random months of one clerk's work. What still went wrong in silence were four scripts on waybills, and some cases with no script. A review proposed a new model of documents and lines, and was turned down:
it would have been a third layer of rules. So the rules change once, and only toward doubt.

**Every value, status and winner is as in version 2.** That was a goal. A reader of 0.4.1 gets the same sums, the index keeps one set of verdicts for both versions, and no stored count changes its meaning.
`FrozenAnswersTest` has hashes of version 2 that were taken before any rule changed.

| Change | What it catches | Needless doubts that it brings |
|---|---|---|
| `unsure_name` | Two loads under `pending`, `000/100234` or `WB-3/00` | One load that is entered twice under a name with a part that has no number, such as `opening` or `WFP/881` |
| `presumed_counted` for a changed row | A counted row goes from 100 to 160, or to 0 | A typing slip that is mended after the count |
| `disputed_move` | The office withdraws a delivery while a phone moves it | None known |
| `hidden_report` past 16 reports | An edit that nothing replaces | A form with no time, whose old answer differs or that was sent 129 times, until the key is resolved |
| `entered_twice` for a row that cites a waybill or a ref | A truck that `decide` took is also a minus row. A driver's form is also an unnamed row | A remark that names another load's waybill |
| `rival_versions` compares names | Two clerks each add 100, as WB-7 and as WB-8, and one is lost | None known |
| `entered_twice` for one stem | `WB-007`, `wb7` and `WB 7` count as three loads. A tester found this after the rest was built | Two real waybills that differ only so |
| The query Named | No doubt. A cancellation finds receipts, and takes under other spellings | |

## Placeholders: in the gateway, or in the merge

| Option | Result |
|---|---|
| A longer list of words | Tried twice before. Each tester found another language |
| The gateway names a form by its id unless its waybill has a digit | Two forms for the true waybill `KXTQ` then count twice in silence. It also misses apps, imports, gateways of 0.4.1 and all that is stored |
| The merge counts both, in doubt | It changes values, so the two versions would give different sums. The higher sum is also the less safe one |
| **The merge counts one, in doubt** | Chosen. The list stays in the gateway, where it only spares a doubt |

Two first guesses at "plainly a serial number" were too strict. One refused any repeated digit, which would doubt the waybills 2 to 8 and 11 of a new depot. The other wanted a digit from 1 to 9, and `DepotModelTest`, whose waybills start at `WB-0`, failed on many of its clean days.
One form at two gateways, and one sheet at two units, need no serial number, since their ids already show them to be one.

**What stays silent.** A placeholder with a digit in each part, such as `pending 1`, or `WH-2-pending` from a form that joins its answers with `-`. Marking such a name in the gateway would part it from the same waybill in a ledger, which is as silent.

## A doubt that crosses keys

Until now a sum's doubts came from its own records and what supersedes them. `disputed_move` also looks at who else lists an id that the sum's records list. It needs no new store: the merge already holds every record that lists any id,
and the index already notes a listed slot as a dependency. Searching a kind for the same waybill would have needed both, and would doubt every waybill with two items. The walk is written once, in `Moves`, for the merge and the index.

## Citations

The importer first proposed hashes of a row's cells. Every named add would then have needed one more index entry, on the path that saving pays for. A cell in the clear joins the label that names and request ids already have, so only rows that cite pay.

A tester then typed a truck's ref as the name of a minus amount, with no sheet, so any such add now cites its name. One doubt is also dropped: a row's blob is not compared with a namesake's, or its citations would conflict with the driver's form. No earlier release gave a named row a blob.

A stem is spelt as most waybills fold, as in `wb-7`, and joins the same label. So only a name that is written in another way costs one more entry. A wider fold would have changed version 2.

## A changed row, and clean work

`DepotModelTest`'s clean day mended slips in the ledger at any time, and demanded no doubt. With the new rule, 78 of 400 days failed. A mended slip and a second load leave the same file, so the clean day now mends only rows that no count has had.
The rule first took any left-out row with another amount. It now leaves aside one that was already gone at the count, which says nothing of the shelf.

## Who picks the version

A reader names the newest that it knows, and the hub answers by version 3 only once the roster at that frontier is at level 0.5. Until then a hub of 0.4.1 may have to confirm the answer. A decision of version 6 needs version 3 at that level, so a lying hub cannot choose the easier rules.
The index has new labels, and is rebuilt once.

## Not taken

- Keys that differ only in leading zeros as look-alikes. It changes the fold of keys, on which the index's spellings and every old answer rest.
- The needless doubts among the known issues. Each would remove a doubt from records that are already stored.

## How it was checked

`waybills.txt` is played by both checkers. `LaterVersionTwinTest` holds the index to the merge as records arrive one by one, and demands that each new rule fires where version 2 has no doubt. The checker's random histories compare both checkers in all three versions.
