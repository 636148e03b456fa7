# A mended waybill is the same delivery

An edit that changes a waybill's number writes the amount under the new name, and 0 under the old. Nothing tied the two, so a count took the first for new goods,
and the second kept the old number from its true owner. Now the new amount supersedes the old one too, and version 2 of [the queries](../spec/merge.md#counts) has two more rules:

- A count takes in an add that supersedes one which it saw, and has its time.
- The 0 gives way to another add with its name. That is a conflict only if the other has an amount that the name had before, or [corrects the amount that moved](bugs/corrected-then-moved-delivery-counts-at-both-depots.md).

## What was weighed

| Idea | Result |
|---|---|
| Only add the link | The sum is in doubt, but still doubled, after ordinary work |
| Write no 0 | A form that went to two units, and was mended at one, would count twice in no doubt |
| Let every 0 give way | "This waybill never came" and "it had 250" would no longer conflict |
| Mark the 0 with the role `cancel` | Counts and cancellations give that role other meanings |
| Take in whatever supersedes a name that is taken in | A second load that is mistyped as a counted one, and then mended, would be swallowed. So the rule follows records, not names |
| Take in a correction of any time | An office may supersede a record by that of another load. A phone's edit keeps its time |

## The model

`PhoneStory` had no counts, never used a number twice, and chose a form's gateways when it was filled in. The plot `STOCKTAKING` has all three moves.
Before the fix, 17 of its first 30 stories failed.

Then 8 of 500 new stories failed. In the four that were read, the model was wrong: it took a delivery that was withdrawn before a count, and brought back after it, for new goods.
Its form was filled in before the count, so the goods were on the shelf.
With that mended, all 8 passed. The final code then played 1,160 new stories of all four plots, which is far short of the 20,000 that were wanted.
One failed, with [a needless doubt](bugs/freed-waybill-doubts-its-own-earlier-amount.md).

A later run played 20,130 new stories of five plots, with `phones.from=3000000` and `phones.stories=6700` for three plots, and 6,720 for `ANYTHING` and `STOCKTAKING`.
Two failed, on a first form of the rule on [deliveries](deliveries.md), and pass on its final one. Only the last 3,360 were played on that.
With syncs turned off, four shared cores played 3 to 12 stories a second.
