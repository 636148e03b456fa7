# Saves can stay slow for over a minute after a wide route heals

Status: open

**Found by** playing `DamagedLinksTest.aRouteLeavesAFullSpareLinkOnceAWideOneHasHealed` with twelve seeds, at 32 kbit/s and 50 records a second.

**How it showed.** A save needs a hub that is reached only over a full spare link. A wide route then heals. A minute later, saves still took over 600 ms for ten seconds or more,
in one or two seeds of the twelve.

**Causes.** A log of every pull and every change of route showed two.

- A donor was drawn by its spare uplink, which says nothing of the path from there. So the hub kept asking across the thin link, and one answer that crawled held up the log for up to 15 s.
- One end had taken a detour of three hops, whose first link was also that of the healed route. It would change only to a route with no link in common. The other end timed its queue there and back, blamed
  the healed route, and kept going back to the full one.

**Fix.** Each donor's answers are timed, and one that takes a second more than four times the quickest is asked only for what no other offers. A full route also gives way to any shorter one.
Merely weighting the draw by those times still left two seeds slow. With both fixes, all twelve are quick within a minute of the heal.

**What is left.** Twelve seeds were too few. Seed 7 failed again on 892769c6, so we played 32 on each of these. The cause is not traced.

| Build | Seeds that fail | Slow seconds after the heal: the mean; seeds with over 30 |
|---|---|---|
| 69fe53b3 | 1 | 15.0; 4 |
| 892769c6 | 2 | 18.7; 8 |
| That, without the new greeting, or the new blame of relays | 2 | 18.7; 8 |
| That, without the new finding of lost flights | 2 | 18.3; 8 |
| That, without the gaps between a catch-up's packets | 2 | 21.7; 9 |

So the later build may be worse, but none of those changes is the cause by itself. Without the gaps seed 7 passes and another fails, which is no reason to take them out.

**Test.** That test, which plays seed 10 too. Seed 7 is expected to fail.

That seed has since passed, after a change of timing and with no fix of the cause. So its test is no longer marked, and a seed that shows the bug has yet to be found again.
