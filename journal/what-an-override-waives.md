# An override waives only what cannot be known

In a partition no read is complete, so a depot overrides every truck. The script `cut-off-override-passes-known-closure` showed that the same
`--override` also passed a closure that the depot's own hub had. A habit must not waive a fact.

**The rule.** A requirement or take is *refuted* if any report that the dispatcher knows of speaks against it. A refuted one needs `--despite` with its text. All else that is unmet is waived as before.

## Where the line is

| Option | Why not, or why |
|---|---|
| Refuted only if the read is complete | That is the bug: the cut-off read is the one that matters |
| A key in doubt cannot be judged, so it is always waived | A closure under `r12`, or one that a late report hides, is a doubt. The habit would pass it |
| A key in doubt is always refuted | Two teams that both say "open" under two spellings would teach dispatchers to add `--despite` to everything |
| **Judge the values, the `set` reports among the doubts, and the same with pending records** | Chosen |
| A report that is too old is only a lack of news | It was close. But it is the only guard against a road that closed in silence, and naming `@age` does not waive the state |
| A take from a key that also has a log entry is refuted | Built first. `OwnRecordsTest` showed that it says nothing of the stock. Only a sum that is short refutes a take |

## Three ways round the first version

The first version judged only the proof that the decision stores. Reading `Decider` for other ways to an override found three, and each has a case in `OverrideTest` but the last:

- With no hub, nothing is read, but the unit's own outbox may have the closure.
- A proof that lacks one of the unit's queued records is thrown away, and the decision is "unread". The hub's closure went with it.
- A ruling may rest on the confirmed frontier while the hub's newest answers have a closure. They were compared only to see whether both are a go.

So the dispatcher adds what it saw last, and its own reports past that. An auditor cannot check those, and need not: they only stand in the way.

## The stored decision

`refuted` and `despite` are fields of their own, and `unmet` is as it was. A flag on each unmet entry was the first plan, but the unit's own closure has no such entry if the hub's value is "open".
With separate fields, a decision also verifies by the rules of version 5. So it is written as version 5 until the roster is at level 0.5, and auditors of 0.4.1 keep working through the upgrade.
Version 6 lets an auditor refuse an override that hides a closure in its own proof. The JavaScript checker does not judge decisions, and needed no change.

**Cost.** An override may quote its terms four times, so they may be only half as long. An override with no complete read walks the unit's outbox once.

**Earlier scripts.** All 38 scripts on dispatch pass unchanged. `lost-hub-spoils-decision-audit` and `lost-unsaved-record-fails-audit` also override, and were run through a wrapper that gives `--despite`.
