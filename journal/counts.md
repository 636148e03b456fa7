# What a unit writes when someone counts

**The problem.** 0.3 stored a count as a difference, and then needed clocks and a blob of what it saw to guess whether the difference still held. It refused a sum that was in no doubt, and the
manual sent stocktakes to `set`, which [blocked every take](bugs/stocktake-by-set-blocks-takes.md). A `count` record now has the amount and the logs that it covers. This file is about the choices that are left to the unit.

## What it covers

| Option | Size at 900 units | Verdict |
|---|---|---|
| The logs that bear on the key | About 45 bytes for each | A proof file does not show them: a unit whose only record is an undo of the sheet has no part in the sum. Counting with no hub would be impossible |
| **Every log of the proof** | About 40 kB | Chosen. Any proof will do, and a count need not supersede or inherit anything |

The sizes are worked out from the encoding. The whole frontier had one trap: any unrelated backlog that one hub has and the next lacks would have put each fresh count in doubt.
So the merge raises `lacked_records` only where the lacked log can matter. A sheet of counts pays the 40 kB for each row.

## Records that cross it

The design was to list them and refuse. That needs a second implementation of the merge in the client, and the key's whole history. It also leaves the old, wrong sum standing with no doubt while the user finds out.
So `count` writes first, and then prints the hub's own doubts. Giving it again, with the same proof and [the same amount](bugs/second-team-hides-count.md), replaces it.

`--rest-later` covers all that the hub has at that moment. A list of ids would be safer against a record that comes between the two commands, but on a busy sum it would never be complete.
It also [includes the names that were entered again](bugs/rest-later-excuses-a-second-entry.md).

## The moment of a count with no proof

The hub answers after the command has started, so the read may have a take that the person cannot have seen.

| Option | Why not |
|---|---|
| Cover it | The take is lost. That was [a bug of 0.3](bugs/resolve-absorbs-later-take.md) |
| Refuse if there is one | A busy sum could never be counted |
| Cover a quick first read, and leave the rest to the merge | A hub that is slow gives the take in the first read too |
| Cut `covers` before it | A record id does not show its branch, so it fails on a fork |
| **Add it to the amount** | Chosen, as 0.3's `resolve` promised. The history is read only if the sum moved in that time |

This is the one place where a time changes a sum with no doubt, for records dated within the read's own duration. A record that is dated later shows a fast clock, so its unit's records up to it are left out. At first all of that unit's were, and a review
of the tests found that one mistyped year then hid its takes for good. `--seen` has no such window.

0.3 also allowed for a busy unit whose clock was slow, by the time in its newest head. That let a clock decide silently, so it is gone. `--time` and `--rest-later` end such a doubt on a person's word.

## The count's own clock

A slow clock at the desk would let a waiting delivery pass for later. So a count is never dated before the proof's as-of time, nor, where a hub is at hand, before that hub's. The as-of time is that of the
oldest of `R` witnesses, so one fast hub cannot put a day of deliveries in doubt. With no hub, a slow desk and no `--time`, what is dated between the proof and the counting can still pass for later.

## `resolve`

It keeps 0.3's command line. On a sum it writes a count, and counts look-alike sums as zero. `count` leaves look-alikes alone: they may be other goods, and a doubt is safer than a wiped sum.
Below release 0.4 `resolve` refuses a sum. It could write 0.3's difference, but an upgraded hub doubts that at once.

## Cancelled takes

A cancellation adds 0 and supersedes the take. An opposite amount would need a name to count once, and would still add stock if the take were excluded. If a count lies between the two, nobody knows whether the goods were on the shelf, so that is a doubt.

The cancellation first listed the decision too. The merge then learned to doubt a cancel that lists anything which does not stand in its sum, and every cancellation after any count came into doubt. The decision is now superseded by a record of its own.

## Adopting old sums

A count dates its sum. An adopted one is therefore dated at the sum's newest report, and not now, or an upgrade would make month-old stock meet `@age<=6h`.
It is written only where the old records are what raises the doubt, so running it twice writes nothing.
