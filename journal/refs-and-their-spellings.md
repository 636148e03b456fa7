# When two refs are one

## The problem

Four places each had a rule for it. A decision's request id went by the fold. A cancellation went by the `look_alike` doubts, which query version 4 had widened to the stems of keys. Its search for receipts went by the stems of names. The merge met a receipt only if the ref was spelt as its stem. Four scripts showed the gaps: a false ALREADY GONE AHEAD, an honest hub called false, a retry that took twice, and goods that counted at two depots. No model test spelt a ref in a way that changed its fold.

## The rule

`Refs` has both relations. Refs with one fold are **one ref**, and only that decides anything: whether a ref is used, and what a cancellation puts back. Refs that **may be one**, as two waybills may, only stop a step or raise a doubt, and only where something else ties them together.

| Step | What else must hold |
|---|---|
| A take is refused | The same unit took from the same key, lately, and neither it nor its hub knows of a cancellation |
| Two takes are in doubt | One sum and one amount |
| An issue is in doubt | One sum |
| A delivery is a receipt | No other truck of that time has its name as its very ref |

## Options

None of the losers was built. They fell on reading.

| Option | Why not |
|---|---|
| Make stems one ref | Two depots' `T-1` and `T-01` would be one truck, and the request ids of all stored decisions would change |
| Put the ref in the take's blob as text | It is the least code, but a token for stock alone would learn the refs |
| Put the marks in the cancellation | It would reach the takes of 0.5.0, but could not join two takes, or a take and an issue |
| One mark for a number | `A-107` and `B-107` would meet. Each may be `107`, and they are not each other. So a number has a mark for standing alone and one for following letters |
| Ask the hub for earlier decisions under like refs | A question more in every go, and no help with no hub, where replies are lost most |
| Read the whole outbox before each take | Its cost grows with the outbox. The doubt catches what 1,000 records miss |

## Wrong guesses

The first design let any name that may be the ref count as a receipt. Then the ordinary receipt of one depot's `T-01` would refuse the cancellation of another's `T-1`, or put its sum in doubt. Hence the last row of the first table.

The first build let a bare number of three digits meet a ref whatever their amounts, as it does between two waybills of one sum. A store's vouchers from 101 up then [put right sums in doubt](bugs/bare-number-meets-unrelated-truck.md) beside trucks from `TRUCK-101` up. The amounts must now agree. A longer least length, or amounts within some share of each other, would only have moved the line, so neither was built.

## Also found

The desk had a fifth rule, which dropped all punctuation. So to cancel `T1` turned the page of `T-1` to CANCELLED. `desk.test.mjs` has that case.

The merge counted a name's dispatchers over its two marks together, and the index noted a shared ref only for one mark. With `T-01` at one unit and `T-1` at another, they could have disagreed. Both now count each mark by itself. This came from reading, and the twin test now draws such takes.
