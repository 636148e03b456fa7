# A hub stays complete beside a backlog

**The problem.** A hub was `provisional` while `b + 1` hubs had listed records that it lacked for longer than `max_age`. Two hubs that came
back over 256 kbit/s with 12 MB of unsaved records so [stopped every dispatch](bugs/returning-island-stops-every-dispatch.md) at five sound hubs.
The rule came with the first state machine, and no reason was recorded. So the first question was what it protects.

## No promise can rest on the rule

The rule decides only when the hub covers `R` fresh inventories, and it fires only after the listing hubs have been heard for `max_age`.
Take any history in which it stops a wrong `complete`. Let the listing hubs' inventories be lost until a moment before the read. That is a partition, and
costs none of the fault budget. The hub has the same witnesses and records, the rule is silent, and the read is as wrong. So either another rule
stops that read, or the rule only shortened a hole that its first 30 s left open. Checkers and confirming hubs never applied it.

That leaves the question whether it hid such a hole. Each kind of history was followed through the code.

| History | What stops a wrong `complete` | Test, in `ReturningBacklogTest` |
|---|---|---|
| Liars | `W` signers and `R` witnesses share `b + 1` hubs, so an honest witness lists the record. The rule only let one liar and one thin hub stop all the rest | The seeded simulator |
| Lost disks | A lost hub is no witness until it holds all that `R` others listed after the loss. A rollback that nobody notices is one of the `b` | Two of five holders are wiped, and nobody else is complete |
| Forks | A witness is compared by hash, for each branch. A branch that no witness lists has too few receipts | A branch at two hubs is named whole |
| A cut-off that moves up over saved records | Holding the old cut-off no longer accounts for the log, so it needs `R` witnesses again. A hub that lacks a saved move fails on the roster's log | The hub is `provisional` |
| A cut-off that moves up into a backlog | Those records were never saved. The proof says that it lacks the cut-off, and a decision objects to that | It is complete, and names them |
| An ordinary change of hubs | The hand-over takes whole logs from `R` hubs of the last epoch | `HandOverModelTest` |
| A forced change | Nothing, for saved records that it does not expect and that no `R` new hubs hold. That is the declared loss | It is complete, and names them |

**The forced change is the one case in which the rule did something for saved records.** Two survivors may hold records that the authority did not
expect, behind a thin link. The rule then turned the others `provisional` after 30 s. It did nothing before then, with one survivor, or with no link.
Keeping it after a forced change was weighed. A hub cannot tell such records from a backlog that was written later, so one forced change would bring
the stop back for good, in the clusters that have been hit hardest. Those answers say that a loss was declared, and now name the ranges too.

**The roster's log keeps the rule.** An unsaved change may be a revocation, which is worth a wait, and it is small and pulled first.

## Naming what is left out

| Option | Outcome |
|---|---|
| Only drop the rule | The backlog was hidden, since `unoffered` left out whatever any hub listed |
| Name what `b + 1` hubs have listed for `max_age` | Silent for 30 s, and for good about one restarted hub, which is the commonest case |
| A new field in answers and decisions | A unit of 0.5.0 would get its go from an upgraded hub, and record nothing |
| **`unoffered` has what any hub has listed for 5 s, and the frontier lacks** | Chosen. No format changes, and older units record it |

It is measured against the frontier, and not against the disk. A confirmed answer leaves out what has not spread, so the returning hub's own decisions
had hidden the very backlog that it held.

**Cost.** A go may now pass an unsaved closure that two hubs hold, as it always could one that a single hub held. It names that unit's range.
A liar can have ranges named that do not exist. They block nothing, and come after those that a signed head or `b + 1` hubs vouch for.
