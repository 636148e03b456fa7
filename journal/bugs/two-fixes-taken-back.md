# Three faults whose fixes were taken back

Status: fixed

| Fault | Test | Fix that was tried |
|---|---|---|
| A hub whose pulls take 800 ms gives them up, and spends its link on looking for stripes | `SampleTimeTest.aHubWhosePullsCrawl…` | Fixed: a late answer lengthens the timeout |
| With 10,000 units on three cold hubs, one record of 4,718 is unsaved five seconds after the load | `ManyUnitsTest.smallHubsThatStartCold…` | It passes with the later flow control, and no one change was aimed at it. The hubs' cores are full until second 10, and single units still wait 6 to 7 s to be accepted, probably behind newer handshakes. The margin is about 2 s |
| A unit whose roster has level 0.5 sends a large record in parts to a hub of 0.4.1, which cannot read them. This is from reading the code | `PreviousHubTest` | 9ad7996b: the hub says first that it takes parts. [Fixed in another way](parts-sent-to-previous-release.md) |

The first two tests pass on 0.4.1.

**Why they were taken back.** The extra message of 9ad7996b changes the timing of every run, and [six other tests](tests-that-passed-by-luck.md) failed.
