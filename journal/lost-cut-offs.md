# A cut-off that the hubs lack

## The problem

A unit saved 10, 20 and 30. A fourth record reached one hub, the authority revoked the unit at that record, and the hub died. The unit,
restored, saved another fourth record. A `complete` sum was then 0. The entry was as long as the cut-off and did not include it, so by the
rule none of it stood. A thief could bring that about by writing one record. `CutOffTest` is that trace.

A cut-off is a size and a root. Without its records, nothing shows where another branch left it. So no rule can be exact, and the
choice is which way to err.

## Options

| Option | Verdict |
|---|---|
| Only stop `revoke` from signing an unsaved cut-off | Not enough. Offline it has just a proof, whose `R` witnesses may be fewer than `W`: 7 of 15 at 20 hubs. A forced change can also lose a saved cut-off. |
| Be `provisional` while a cut-off hides records | No format changes. But one record from a thief would stop all dispatch until the authority signs again. |
| Put the cut-off's peaks in the revocation | Keeps only aligned prefixes. With 854 saved and a cut-off at 1,216, the first peak is 1,024, and nothing is kept. |
| Let every entry stand below the cut-off's last position | Chosen. It is what already happened when the thief's branch was one record shorter. |

Under that rule a thief's records below the cut-off count, as those of a short branch always did. The proof shows whether it has each cut-off,
so `decide` refuses values from just that unit, and other keys go on.

## Old answers must not change

An answer is a function of the frontier, so only the roster in it can say which rule holds.

| Where to name the rule | Verdict |
|---|---|
| A new version of the query | The same question at an old frontier would get another answer. |
| A new type of roster change | A checker written for 0.1 skips an unknown type, and would not see the revocation at all. |
| The revocation record's value, which was always `null` | Chosen. An old checker differs only in the faulty case. |

One such record moves the whole roster to the new rule. Until there is one, a hub that the old rule makes hide records is `provisional`.

I expected no stored bytes to change, and missed that `FormatTest` pins a proof with a revocation in it. It now builds that record as 0.1 did, with the same hash.

## The guard in `revoke`

It counts the witnesses that hold the cut-off, in a fresh proof or in the file that was carried over, so one test serves both. It refuses below
`min(W, R - b)`. From there to `W` it signs and says that the cut-off is not shown to be saved, which is always so when `R < W`. An exact
count from a hub's inventories would need a second mechanism, and would not help the offline authority.
