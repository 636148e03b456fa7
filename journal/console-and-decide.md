# The console asks the hub what a decision would meet

## The problem

A review of 0.4.1 in Chromium found plain green values on which `decide` said no-go: a denied `add`, a denied closure that was dated earlier than the value,
a denied log entry, and any key in a list of over ten. Rows in doubt also went unmarked: one of two spellings, and all after a page's first 100 doubts.

Both had one cause. The page worked these things out by itself. It searched the history of up to ten keys for a newer denied `set`, and took its marks from the list of
doubts that comes with a page. That list is written for reading: it is cut at 100, and a look-alike pair has one entry. Each earlier fix had added one more rule to the page
([the last one](bugs/console-hides-denied-reports.md)).

## Options

| Option | Why it lost, or won |
|---|---|
| More rules in the page | It would be a third copy of the merge, after the hub's and the checker's |
| The page asks `overruled=true` and `doubts=true` for each key | Right, but 20,000 requests for a long list |
| A new cause among the signed doubts of a page | Every plain read would pay for it. It would also stop trucks that may go: `decide` stops only if a requirement fails with the pending records counted |
| Compare a whole page of values with and without pending records | Probably the quickest, but it is a second definition of "pending", and the two pages end at different keys |
| **The hub asks `decide`'s own queries for each key of a page** | Chosen. `KeyChecks` has no merge rule in it, and one request serves a page |

Only the last was built.

`/v1/checks` takes the page's signed query and its proof. The text of the question would not do: `after=1h` means another time a moment later, and a row could go unchecked.

A filter or a count can be wrong because of a key that it does not list, such as a road whose closure was denied in a list of closed roads. So the hub also goes through the
denied records of the page's range of keys. That reads every key of the range, so it is done only when the hub's tally knows of some denied record. The tally can lag, and
so it is never used for the keys that are listed.

## Wrong guesses

- **That every denied record stops `decide`.** The first tests limited a unit that had never had a grant, and `decide` said go. Only records within some grant that the unit once had are pending. The
  console had warned of the others too, and a closure is worth knowing of whoever reports it. So they have an amber label of their own. The hub tells them apart by asking which records are still denied with pending.
- **That any denied record may colour a row.** A denied amount stays denied after a count has taken it in, so its sum would have been amber for good. A record that could be pending, and changes nothing, is now left out.
- **That the signed notice of pending records covers logs.** It compares a key's first two rows, so a denied entry after two others raises none. `KeyChecks` adds that case, and this is its only rule.

## Cost

Three hubs on four cores of a busy machine, with a new record before each of six reads. These are the lowest and highest, in milliseconds. The first row leaves out the cold first read.

| Search | The page | Its checks |
|---|---|---|
| 10,000 keys, no unit limited | 353 to 506 | 603 to 714 |
| 10,000 keys, a unit with denied records | 287 to 376 | 2,180 to 2,653 |
| A count of 100,000 keys, a unit with denied records | 31 to 82 | 737 to 890 |
| One key | 10 to 11 | 4 to 6 |

So a long list costs three to eight times what it did. The checks take followers' turns, not those of queries, so no dispatcher waits for them.
A count of a million keys would take about 8 s by this rate, and its label may then go OUT OF DATE between reads. An index of the keys that have denied records would end that scan.

The page lost its three kinds of extra request: the reads of single keys, the search of histories, and the second list of contested keys. It now asks for `@contested=true`, which has every report.
