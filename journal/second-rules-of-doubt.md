# The second rules of doubt

Fourteen bugs of the independent test lay in what a Doubts query lists. An answer is signed and audited, so the
rules could not be changed in place. Queries of type `06` have the new rules, and type `04` keeps those of 0.2
for auditors. Decisions of version 3 demand type `06`, so a hub cannot answer by the easier rules. Hubs answer
only `06`, and rebuild their index once (version 6). A `decide` of 0.2 cannot read that type, so it says no-go
until it is upgraded.

The options below were weighed on paper. Only the chosen ones were built.

## Sums

0.2 paired imports by name, and forgot each as soon as it was superseded. But superseding does nothing to a sum,
so it says little about what still counts. The new rules go by request ids: rows count until their undo is
there. They are one function, `DoubleCounts`, which the definition and the index both call.

| Option | Why not |
|---|---|
| Name rows by key and amount | Two depots that each receive 100 litres would be in doubt, and old records would not be covered |
| Let a replacement keep its first version's name | Covers no replacement that 0.2 wrote, and misses another unit's import of the corrected sheet |
| Keep one list of batches for each series in the index | Each daily import would rewrite the whole list for every row |
| Pair every superseded import that has no undo | A sum that someone had put right by hand, with an opposite amount, would come back into doubt |

A wrong guess: a correction of 0 was at first exempt from the rule on undos, since it adds nothing. Working out
a model of the true stock showed the hole. If an undo and a third import cancel out, the correction is 0,
and undoing the third import then loses the delivery. The exemption now holds only for undos of 0.1.

## Hidden reports

The suggested fix was to go on to the next highest time that is not superseded. A clock that was fast for a
hundred reports would then need a hundred resolves, and keys that 0.2 had settled would fall back into doubt.
Instead, a settled record closes its branch's past. That also ended `resolve-raises-new-doubt`.

## Spelling

Whole UTS 39 skeletons join `1`, `l` and `I`, `0` and `O`, and `m` and `rn`. `B1` and `BL` could then never both
be used, since resolving one supersedes the other. So no two letters of one script are joined, which
[at first held only for ASCII](bugs/different-letters-look-alike.md). Skeletons also depend on case: Cyrillic `М` passes for `M`, and `м` does not for `m`. Taking the capital's
skeleton keeps both likenesses. `SpellingTest` checks every code point: case never matters, and whatever the old
fold joined is still joined, but for six spacing accents that are now apostrophes.
