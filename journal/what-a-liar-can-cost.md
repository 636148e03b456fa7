# What a lying hub can still cost

## Two faults that more seeds found

The sabotage test runs eight seeds. An unrelated change moved its random numbers, and an honest hub crashed: a peer's
standing named a log with a negative id as its roster, and we asked for that log. So we ran 500 seeds, and 7 failed in
another way. The hub said `complete`, and the checker refused its proof.

The hub asked of a witness's entries only "do I hold this?". It holds any empty entry, even under an id that does not
exist, and it holds both of two entries when one is a prefix of the other. The checker wants each entry on a branch of its
own. No saved record was missed, but one liar could have turned every `decide` into a no-go. The hub now asks what the
checker does. Both have scripted tests, since seeds drift.

## Memory and proof bytes

Three attacks by one hub, each of which worked:

| Attack | Before | Now |
|---|---|---|
| Each report spells out 65,536 entries of one more log, and earlier ones are carried forward | All four honest hubs out of memory in about 250 s | All up after 420 s |
| A standing padded with 1.1 MB of hubs and units that do not exist | In honest proofs; `decide` failed at two of four hubs | Refused, and its hub named. `decide` works at all four |
| Bundles in another hub's name | That hub named three honest signers as suspects | A receipt names the manifest that it signs |

**Spelled entries are cut short, and not refused.** Refusing is simpler, but an honest hub with thousands of old branches would
then be unheard for good, and its roster never pulled. A list that is cut fails its state root, so it is no witness. It still shows
branches to fetch, and the allowance is twice what we hold, so it grows as we fetch them.

**A standing may have 64 strays.** The first plan was none. But an honest hub keeps the notices of hubs that an abandoned branch of
the roster enrolled, and may be ahead of our roster. So a few are borne, and a witness that has any is chosen last. Our first test of
that passed on the old code too, since in that run the liar was never among the witnesses. It now looks at the choice itself.

We found a fourth way to be accused while fixing the third: a malformed message that an honest hub had only routed was held against it.

## The processor

| Rule | Verdict |
|---|---|
| Ignore a peer that sends a bad signature | No. Relays pass bundles on unchecked, so a liar could have honest relays ignored. Good heads, replayed in turn, cost as much as bad ones |
| The same share of time for each link | No. The busiest honest hub sends a quarter of all records, and a donor all of a catch-up. A share that fits them lets a liar take as much |
| Time the work | No. The protocol reads no clock within an event, and a slow machine would turn honest peers away |
| **Price the work that adds no record, and give each sender a share** | Built. Of 30,000 requests for a receipt sent at once, all were signed; now under 8,000 |

The prices are estimates (50 µs for a signature), and were not fitted to measurements. In `one-machine-peak.json`, played in
virtual time, no honest sender used over 24% of any share in any 2 s.

**The first version made things worse.** It charged the neighbour that brought a message. A liar could then hand its junk to
honest relays, spend each one's share at every hub, and stop all saving, where before it had only slowed it. All tests passed, since
none had a liar behind a relay. Charging the origin has the mirror fault, as a liar can name any origin. Turning a message away only
when both shares are spent gives a liar one share for each name. What works for one liar is three shares: the relay's, the origin's,
and one for the pair that is half their size. Whichever part the liar plays, its own share caps the total, and the pair's leaves the
honest hub half of its own. For several liars, see [j44](bugs/j44-liars-spend-an-honest-share.md).

A unit could do the same through an honest hub, with runs beyond a gap that fit nowhere. The hub must keep those, but need not push
them, so it now pushes about 10,000 records a second of them.

Decrypting and decoding come before the price is known, and are bounded only by what the link lets in.

## What is left

A liar can keep a dead unit off the list of silent units [while its stock of old heads lasts](bugs/j47-replayed-heads.md). The list is advice,
and no part of a proof.

## A withholder that stays silent

It sends what an honest hub behind a bad link sends: nothing. Any rule that names it also names that hub, and being down
is not lying. So it is listed as unresponsive and routed around, which is all that naming it would bring.
