# Two running copies of a unit both give a go under one ref

Status: not a bug

**Found by** an independent history checker (seed 7202), once, as `take_twice`: a unit and its clone each had a take under one ref. That run's
history was not kept, so the case was made again.

**What was run.** Two copies of one unit served at two of three real hubs. Both were asked for each of 120 refs, up to a second apart.

| The second request | Refs | Goes |
|---|---|---|
| Began after the first had its answer | 34 | One, and a 409 |
| Overlapped the first | 33 | One, and a 409 |
| Overlapped the first | 53 | Two |

The sum fell by exactly 120 takes. Both subtractions of a ref have one request id, so one is a `repeat`. The second decision is one too, and the
kind `decision` had 53 doubts. The checker counts stored records, and does not ask which of them count.

**Why both go.** Neither copy can see the other's decision before it is sent, as with [two units](two-units-take-last-stock.md). The ref has still
taken its stock once, which is what is promised.

**Test.** `OwnRecordsTest.aRefTakesOnceWhateverIsRestoredAndARetryIsNeverANoGo` has a second take of a ref that does not count.
