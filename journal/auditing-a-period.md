# Auditing a period

**Problem.** An auditor's only way to all decisions was one proof file, which stops at 64 MiB: about 500 trucks with 900 units. And after a cut had healed, a full audit of an override exited with 0, though the other side had closed its road.

## Finding the decisions

| Option | Why, or why not |
|---|---|
| Read every log | Nothing can be hidden, and exports need it. But it costs the whole store for one week's decisions |
| Page through the hub's answer | It costs only the decisions. One hub could leave one out |
| **Pages that other hubs confirm, and the logs from the first page that they do not** | Chosen. A liar can always refuse to pass on a confirmation, so stopping there would let it end any audit. With the logs at hand, its signed page can be shown to be false |

Pages are read at a named frontier, not by a cursor alone, so a hub that drops the proof, or a move to another hub, does not end the audit. Each decision is checked by the function that `verify` uses.

## What "dated before it" means

A frontier is a prefix of each log, but a log's dates need not rise: an import dates its rows by the ledger, and a phone's form arrives late.

| Cut each log | What goes wrong |
|---|---|
| After its last record that is dated before the decision | One old row, imported tomorrow, brings in all that was written meanwhile. A later reopening then hides the closure that was missed |
| Not at all, and leave out later records one by one | That is a new merge rule, since ids, counts and quotas rest on whole prefixes |
| At its first later record that bears on the keys | It needs a second definition of what bears on a key, and one that must be complete |
| **At its first record that is dated at or after the decision** | Chosen. What follows that record was written later, whatever it says. A date in the future is passed over, or one bad clock would end a log for good |

If a record on the keys is dated before the decision and lies past that cut, the terms are judged with it as well. Where the two differ, the outcome is unknown. The dispatcher's own log is cut at the decision, which needs no clock.

## Who merges

A hub could answer at that frontier, and others confirm. But someone must find the cut in every log, and a hub's word for it could leave out the very closure. Checking each cut takes two record proofs for every log and override, and proves nothing where dates do not rise.
So the auditor reads all the records once, and merges them with the code of a full audit. The price is that reviewing costs the whole store, and `--no-review` exists for that reason. An index of the time at which hubs took each record would end it, but its answers would have to be confirmable.

## The test

`AuditModelTest` does not repeat the cut. At each override it runs the real `decide` at a second hub that has every device's log at that moment, and the audit must agree with that after the story has gone on. Stories draw forks, restored desks, revocations, grants, late enrolments, sealed and erased roads, and both release levels.

| Spoilt version | Caught by |
|---|---|
| Whole logs, with no cut | Seed 0 |
| The present roster, not that of the time | Seed 12 |
| Unconfirmed pages taken as true | The hub that hides a decision |
| An erased report taken as unmet, not unknown | None of 80 seeds, since a decision on a hidden field is mostly sealed or erased with it. It has its own test now |
