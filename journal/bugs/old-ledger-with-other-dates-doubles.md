# A grown ledger counts twice if its old rows get other dates, and the unit has no hashes of their cells

Status: fixed

Kind: Wrong, as in 0.2. It is what the fix for [another zone](grown-ledger-in-other-zone-doubles.md) leaves.

**How it shows.** 0.1 or 0.2 imported a ledger, or its note was made again from the log. Its next version has another name, and is read with a `--date-format` or a `--time` column that moves every
old row by a day or more. With no `--replaces`, the old rows count twice.

**Cause.** Of each such row the unit has only the key, amount and parsed time. The same key and amount on another day is also what the next delivery looks like.

**Tried,** on two real samples split by day, where each refusal is a false one.

| Refuse if | Of 528 pairs of days | Of 2,211 |
|---|---|---|
| A row has the key and amount of an old one | 55 | 1 |
| The file is longer, and has the key and amount of every old row | 5 | 0 |
| A row has them within a day, which is the rule in use | 0 | 0 |

A new file meets every old import for as long as the unit lives, so either of the first two would stop daily scripts, which would then give `--separate` and lose every check.

**Fix in 0.4.** The second rule is now in use, against imports that have no hashes of their cells. Those are only the old ones with no note, since a
sheet record carries its hashes. A script that is stopped can give `--sheet`, and keep its safety.

**Test.** `OldImportsTest.aLedgerThatHasGrownIsKnownThoughItsTimesAreReadOtherwise`.
