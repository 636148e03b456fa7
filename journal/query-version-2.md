# Changing the signed rules: version 2 of a query

Many rules had to change at once. Hubs of two releases must never sign different answers to one query at one root, since each would
take the other for a liar. Old proofs and decisions must still pass a full audit.

**The query's first byte went from 1 to 2.** It is signed, and a hub of 0.4.0 refuses what it cannot parse, so it signs nothing. Each changed rule
tests the version, in the merge, the index and the JavaScript checker. [The manual](../spec/frozen/query-1.md) lists them.

`FrozenAnswersTest` has hashes that the merge of bce50d03 gave for 11,550 queries on 350 seeds. It asks the index each query in version 2 first,
so a verdict that was kept for one version and served to the other would show.

## Options

| Choice | Taken | Not taken |
|---|---|---|
| What names the rules | The query's version | A roster level needs a fence for old hubs, and would leave the fixes off by default |
| Where the old rules live | Beside the new, since the changes are small additions | A copy in `legacy` could audit, but hubs could not answer old dispatchers |
| Where the version lives in Java | In `Page`, which every query has | A component of each of eleven records |
| Who gets version 1 | A program that asks for it, or that decodes the signed bytes and names none. Every Java client of 0.4.0 does | Version 1 by default would leave dashboards and scripts with the wrong answers |
| A new dispatcher at an old hub | A no-go that says why | Falling back would let a lying hub choose the easier rules |
| Doubts that are cut from a file | The values themselves name their first key in doubt | Demanding a Doubts read in each file needs a scan of the whole prefix for each page, and a change to everything that builds a file |

## Wrong guesses

- The work after 0.4.0 was thought to have changed no signed rule. It had changed five: `denied_take`, long denied rows, the comparison of protected adds, revived protected reports and `two_ops`.
- For `two_ops` it had also added a flag to a record's `protection`. Hubs of 0.4.0 cannot parse such a record, records of 0.4.0 lack the flag, and it gave away a bit
  of a hidden value. The flag is gone.
- No merged value was to change. Two do, both for carried records, since a doubt there would be needless: the records tell the right sum.

## Cost

Upgrade checkers, then hubs, then dispatchers. While only one hub is new, no other can confirm its answers of version 2.

"old commands read and check a new hub, but not its decisions" in `history.test.mjs` expected checkers of 0.1 and 0.2 to name version 4 of a decision.
They stop sooner, at the query. The test demands that refusal, and that they name the decision's version, 5, in a proof of their own query.

## A go past a denied closure

A no-go was considered for a denied report that an ended grant would have allowed. An honest unit that was away and a thief whose grant was narrowed write
the same records. Narrowing exists to take the thief's say away, and the rule would give it back on every key that the unit ever had. So at first `decide` only listed such a report. [That was the wrong choice](bugs/go-passes-closure-of-away-unit.md), since a revocation silences a thief.
