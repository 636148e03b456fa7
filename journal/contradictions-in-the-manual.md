# Nineteen contradictions in the manual of 0.5.0

A review listed the promises of 0.5.0 from its documents alone, and found nineteen places where two of them disagreed, or one disagreed with the brief.
Each was settled by reading the code and its tests. The rule was to change the code where a promise is broken, and the words only where the code is right.

## The words were wrong or incomplete

| What disagreed | What is true | Change |
|---|---|---|
| The brief has a record survive any 12 hubs, and the guide's clusters survive one | The default budget is at least 12, which takes 15 hubs. A smaller cluster must name its own | The specification gives that number |
| Only the authority can stop a record from counting, yet any unit can withdraw one | A withdrawal is a later record, and both stay. A grant is the authority's, and promise 1 left it out | Promise 1 names both |
| A hub that is cut off says so at once, or after 10 s | After 10 s. A fresh read knows at once | The changelog |
| All runs used default settings, yet scenarios have a budget of 30% | They do, and it differs from `init`'s 35%. Changing it would make old figures incomparable | The page of figures says so |
| 10,000 units were kept up with, yet some proofs never came in time | Saving kept up, and proving did not | The limits say that |
| Denied records block nothing, yet pending ones stop a go | Pending ones do | The unit's API description |
| The refusal of an import was described under `/v1/append` | It was a second member named `409` in one JSON object. Most parsers keep the last, so it also hid that route's own conflict | Moved. The tests now parse both descriptions strictly |
| The hub's API description lacked 406 and the role `courier`, and spoke of 0.3 | | Added and rewritten, also in the guide's table of roles |
| `@age` takes the latest witness's clock, yet one fast clock was fixed | Both: `FastClocks` leaves such a hub out unless the proof needs it | The reference says so |
| An unanswered challenge is exit code 3, or invalid | Invalid for a full proof that says `complete`, in both checkers. A short proof's hubs may sign without the challenge, so it is 3 | The checker's page |
| A lost stick does no harm, yet erasing never reaches it | It loses nothing, and it is a copy that cannot be erased | The guide says both |
| Hubs behind NAT work like any other, yet `erased` and sampling use direct links | Each has a direct link with every public hub, so `erased` at a public hub reaches all | The guide says where to ask |
| A cancelled ref cannot be used again, yet an unaware unit can | Only a unit that knows can refuse. The other's take is subtracted, in doubt | The guide says so |
| Retired hubs are not needed after a second, yet must run for long | They are needed until their shares of files are handed over, and `submit` waits for that | The specification |

## Both statements were true

I first weakened three of these, and took that back after reading the tests. A promise should not lose its strength because a neighbour is vague.

| What seemed to disagree | Why both hold | Change |
|---|---|---|
| A liar cannot hide what moves during a count, yet can leave a record out | The first is about records that arrive while the command waits (`HiddenRowsTest`), the second about earlier ones | The specification says "earlier" |
| Units encrypt before anything reaches their disks, yet uploads wait and imports are sorted there | `ScratchFiles` and `SortedRows` encrypt with keys that are only in memory | The reference says so |
| A photo never delays a report, yet the limits advise sending them through different units | Hubs refuse attachments before any record. Only large records can hold up a log | The advice was wrong, and now says to use attachments |
| Offline checks do not show that a hub holds the records | The brief asks that an outsider can check. `verify --audit` does, and no file can show what a disk holds now | None |
| A side of under `W` hubs never acknowledges | The brief asks it to accept writes, which it does. [No design](quorum-sizes.md) lets it save while the rest prove | None |

## The code was wrong

A go must not depend on one hub, yet the doubt `unmatched_id` was one hub's unsigned word. It is cause 22 of [the fourth query version](fourth-query-version.md), and is signed and confirmed like the rest.
The same point about partitions also named a broken promise, [which has its own page](bugs/ration-keeps-records-in-the-outbox.md).
