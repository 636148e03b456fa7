# Where the targets for failures stand

We surveyed first, and then mended the worst gap in turn. Figures are from the timed simulator, one run each, as report-to-proof at p50/p99. It has no sampling and barely feels CPU,
so real machines will do worse. "Early" runs were before [donors paced catch-ups](narrow-downlinks.md) and before busy units kept standby links. "Late" runs had the first but not the second.

| Case | Target | Result | Build |
|---|---|---|---|
| `satellite-catch-up.json` | 1.35 times the link's least | 1.30, from 2.15. Others' p99 meanwhile was 431 ms, and 232 to 285 in earlier runs | Final |
| `satellite-surge.json`, 20 hubs | No violation | None. The hub is level about 4 s after the load ends | Late |
| `eclipse.json`, whole | No violation; p99 2 s while `R` sound hubs hear each other | None; 1.5 s in the worst such second. [That is a quarter of the run](eclipse.md) | Early |
| `thin-links.json`, whole | 0.9 / 2 s | 0.75 / 1.66 s | Early |
| `growth.json`, 100 hubs | p99 400 ms | 160 / 210 ms | Early |
| Draws 101 to 104, at 20 hubs and 4,000 a second | 400 / 1,500 ms, 99.9% complete | 133 to 190 / 358 to 610 ms, 100% | 9c3a2b68 |
| Draws 104, 107 and 108, likewise | | 160 to 193 / 378 to 605 ms, 100% | Late |
| `rejoin-hostile.json`, two seeds: time; bytes | 1.35; 1.2 | **1.37**; 1.13 | Late |
| Others' p99 during that return, against after it | 1.25 times | **406 against 288 ms**, and 492 against 605. Only about 40 reads come after | Late |

`rejoin-hostile.json` stands in for 10 million records with 300,000, among 14 hubs. Its two starts and one power cut take about 5 s of the 41, which a longer catch-up would hardly notice. The full size was not run,
nor were draws of 60 hubs.

## On real processes

At 41d5ac3a, `satellite-surge.json` and `rejoin-hostile.json` both passed the history checker. Other programs took two thirds of the machine, so their times mean nothing: most reads of the first were not
complete, and the second took 2.4 times its least. Its bytes were 1.18 times what it lacked.

## What is left

- A unit with two or three bad hubs in reach still waits 3 to 7 s at times, in an eclipse of 20 hubs. It bears twice its longest wait before it returns to a hub that it has left.
- Near its peers, a hub's pull window can grow to several times what its link holds, and queue 200 ms there. That delays only its own units.
- The gates' bounds on wire bytes are still close: 2.28 of 2.3 for thin links, and 1.78 of 1.8 for a longer path.

## What we learned about seeded tests

Five tests that we looked into failed after some change that had nothing to do with them. In each, other seeds or counts failed or nearly failed without that change too, and a trace showed a real weakness:
[a lost push](bugs/lost-push-waits-for-lagging-hubs.md), a backlog over long paths, the size of a backlog's bundles, [a standing queue](bugs/j32-many-senders-overflow-a-downlink.md), and second copies of large records.
So play ten seeds of the old code before blaming the new.
