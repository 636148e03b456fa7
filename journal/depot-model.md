# A model of a depot

**The problem.** The rules of names, sheets, counts and copies each looked right alone. The models of 0.3 wrote imports and takes by hand, so they could not show what the real commands do together.

**The model.** `DepotModelTest` plays days of 50 steps at three units, with the real outbox, importer, counter, dispatcher, carry, checker and merge, on disks in memory. `DepotTruth` knows only what moved on the
shelf, what each record was meant to say, and that a revoked unit's records past its cut-off say nothing. After each step, two readers' sums must be true or in doubt, and no go may be forbidden.

| Days | What happens | Must hold |
|---|---|---|
| Any | Typos, look-alike keys, stale ledgers, blind undos, careless counts, power cuts inside an append, forks, revocations, moved cut-offs, short carries, losses, slow clocks | No wrong sum with no doubt. At the end, one `resolve` ends every doubt |
| Clean | Named deliveries, corrections, imports, undos, careful counts, one dispatcher, kills, flushed restores, whole carries | No doubt, and no no-go |

## What it found

| Finding | How often | Mended in |
|---|---|---|
| An older count that was typed in later hid a newer one of its unit | The 18th day | The merge |
| A take crossed a count and was cancelled, and the returned goods were missing | Up to 3 of 200 days | The merge |
| So they were if the take was excluded | Up to 3 of 700 | The merge |
| A carried count was a rival of the count that covered its original | 14 of 150 clean days | The merge |
| A record that was carried twice crossed the count that covered its first copy | Up to 3 of 200 clean days | The merge |
| [Two blind undos had one version](bugs/blind-undo-passes-for-another.md) | 1 of 1,500 | The importer |
| [A second entry passed for a later delivery](bugs/rest-later-excuses-a-second-entry.md) | 7 of 5,000 | The counter |

After those, seeds 0 to 2,999 and 5,000 to 7,999 of any day passed. The second range had never been run before. 37% of their reads were in doubt. Before the last fix, 2,000 clean days passed, with 200,000 reads and 9,019 takes.

```sh
mvn -pl client -am test -Dtest=DepotModelTest -Dsurefire.failIfNoSpecifiedTests=false -Dseeds=3000 -DfirstSeed=5000
```

## Where the model was wrong, or gives way

- It first took a delivery for known if an earlier count had found it. After an undo and another count, its row does cross that count, and a careful person includes it.
- It first took a ledger for whole if its `sheet` record stood. A cut-off that is lowered after a carry excluded the rows. The model was right, and [`carry` was mended](bugs/carried-sheet-loses-its-rows.md).
- It makes no second count from exactly the same records. That [replaces the first](../docs/guide/2-records.md#count-the-stock), even if it was made earlier.
- It accepts either version after a stale ledger is imported on purpose.
- No clock is fast, since [that case is a limit](bugs/counted-delivery-dated-later.md). Its hub is always complete, needs no confirmation, and has no index.

**What it missed.** A review of the tests found that one misdated record hid a unit's takes from a count, and trials on real processes found names that differ in spacing or case. Nothing moves during the model's reads, and its people spell well.

## A long run on the rules of version 2

Of 20,000 hostile days from seed 100,000, none had a sum that was wrong with no doubt. They had 39,624 restores, 25,090 carries and 8,382 revocations.

From seed 200,000, with [pending records](pending-records.md) in the rules, 19,999 of 20,000 hostile days passed. The other has [a wrong sum](bugs/stale-ledger-outlasts-later-import.md). All of 20,000 clean days passed.
The model has no grants and no lying hub, and that run came before the ids of takes were folded.

With that sum mended, and the first rule on [deliveries](deliveries.md), 4,000 hostile days from seed 300,000 and 3,000 clean days from seed 400,000 all passed. That is short of the 20,000 of each that were wanted.
