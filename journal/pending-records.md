# A go must also hold if pending records counted

[The first rule on denied records](bugs/go-passes-closure-of-away-unit.md) had the dispatcher judge each unit's last denied record on the key. That was a second, smaller merge, and it knew nothing of
[sheets](bugs/go-passes-closure-in-denied-sheet.md), [spellings](bugs/go-passes-denied-closure-of-look-alike.md), [corrections from other keys](bugs/go-passes-denied-correction-of-delivery.md) or [late entries](bugs/late-entry-hides-denied-closure.md).

Now the real merge runs twice. `Query.WithPending` answers another query with each unit in service given all that it was ever granted, and no quota. The same code judges the terms in both. No rule of the merge changed.

`PendingRecordsModelTest` was written first, and failed at its second seed. Its oracle uses none of the new code: a term is unmet exactly if it is unmet before the grant is narrowed, or after the unit is revoked.
So it also finds a needless no-go. It further demands that `resolve` ends every such no-go, and that a unit which never had the keys stops nothing.

| Choice | Taken | Not taken |
|---|---|---|
| What hubs sign | The answer in the wider world | More denied rows in Overruled would need a rule for each case, in three programs |
| How it is asked | A query type that wraps another | A flag in `Page` is smaller, but readers compare queries without their pages, so a liar could pass one world off as the other |
| When it is asked | Overruled has a signed notice if the two worlds differ on the key | Asking always would double each decision's reads and proof in any cluster with a quota |
| Whose records | Those that some grant of the unit once allowed | All of a unit that once had the asked key would give a thief a say through keys and sheets that it never had |
| How the authority rules | `--keep N` admits, and a revocation refuses | A roster change that only disowns would be a new format, which hubs of 0.4.0 do not know |

**A wrong guess.** `resolve` first went by the notice too. Seed 131 has a look-alike in both worlds, with different records behind it, so there was no notice and the pending one was left. It now asks whenever any unit may have pending records.

**Cost.** In a cluster with a quota or a narrowed unit, a hub works out the key's value twice more for each Overruled. Only two worlds are tried, though in the wider one [no pending record supersedes another unit's](bugs/narrowed-thief-supersedes-pending-closure.md).
A pending version of a sheet stays a rival of later versions until the authority rules. A denied delivery no longer stops a take, and a protected pending report is opened and judged like any other.

**Changed tests.** `UnheardUnitsTest` and `GrantCommandsTest` matched the words of the old objection. They match the new ones, and demand the same verdicts.
