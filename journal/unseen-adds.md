# A count vouches only for what it saw or named

Ten scripts showed a wrong sum with no doubt after a count. The rules took a name in for ever, and judged a fact by whichever of its records counted that day.
A rule for each case had failed to converge twice. Now an add that the count does not cover is plainly new, plainly the same again, or in doubt.
[The manual](../spec/doubts.md#adds-that-a-count-did-not-see) has the rule, `UnseenAdds` defines it, and `FactsAtCount` is its twin in the index.

Every such doubt is on a record that the count does not cover, or that it does not take in. So one more count ends them all, which the model checks at each step.

## What was tried

| Idea | Result |
|---|---|
| Doubt whatever only an earlier count included | Kept, but for a record that is dated before the count. Its goods were on the shelf, whoever named it |
| Doubt every later entry of a name that ever had two amounts | It would come back after each count. An entry with the amount of the first covered one is the same again |
| Compare with the amounts of all covered entries | Quadratic in the entries of one name |
| Take only a covered add itself for seen | A transcript failed on a covered retry, and seed 238 of `DepotModelTest`'s clean days on a take of which only a cut-off copy was covered. Both count as seen |
| Ask only of the added record whether a count includes its id | 100 hostile stories passed, but of 20,000, 1,077 of 600,000 steps were wrong with no doubt: a second entry or a correction has no such id. It is asked of the whole fact |
| Let a denied add make its name known | Not done: a unit could then raise doubts outside its grant |
| Follow corrections through any number of names | Quadratic in the index. It stops at eight |
| Change the values to match | A count with no unit in its `includes` cannot say which record it meant, so no value is surely right |

## The model

`ShelfStory` was judged once, at its end, and one excuse pardoned a whole story. Now each prefix of a story is finished and judged, a count clears the excuse,
and half of the stories are protected. The habit `HOSTILE` has no excuse. Its clerks reuse and mistype waybills, correct them up to three times, enter them again
undated, number their ids from 1, include by id and retype counts, amid restores, carries and revocations.

Of 20,000 new hostile stories of 1 to 30 steps, judged at their ends, none was wrong with no doubt. Of as many clean ones, none was wrong or in doubt.

## Two true stories with the same records

The model leaves these out, since no rule can tell them apart:

- A second load with the waybill and the amount of a counted one is the same as a second entry.
- A count includes a mistyped number and is never given again. The true waybill of that number, if it comes before the next count, is the same as the one that was meant.
- A counted delivery that is typed in with no date, and that no count names, is the same as a new one. The habit `CARELESS` shows it.

## Tests whose expectations changed

Each still demands the old result of version 1, where there is one.

- `counts.txt`, "a count may include a waybill that has yet to be typed in, and so may the next": now in doubt. Its records are also those of a mistyped include.
- `counts.txt`, "a row that was void at the count is not covered": now in doubt. Its records are also those of an import that was undone, with its goods on the shelf.
- `protected.txt`, "a hidden value that is no number may stand beside a sum", now has a clear field. `EncrypterTest.aHiddenValueSaysWhetherItIsAWholeNumber` went with [its flag](query-version-2.md).
