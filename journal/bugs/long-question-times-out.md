# A command gives up on a long question

Status: open

**Found by** timing every command on [a store of 200 GB](../rent-or-buy-a-table.md).

**How it shows.** `query --kind a --total` over 50,000 sums of 140 million records fails after 30 s, and says to check that the hub is running. Over HTTP the answer came in 36 s, and was `provisional`,
since its proof had aged meanwhile. `--history --after 1h` over that kind fails in the same way. A question that only waits for its kind's table does too, but it succeeds when it is asked again later.

**Cause.** A reader takes 30 s of silence for a dead hub, and a hub sends nothing until a page is whole.

| Idea | Why not yet |
|---|---|
| A longer timeout for filters and counts | A frozen hub would then hold a dispatcher for as long |
| Wait while the hub answers probes | It is the right one. `HubRace` probes already, but has the same limit, and a client of one hub has no race |

**Test.** `HubClientTest.aLongQuestionIsAwaitedWhileItsHubAnswersOthers`, which is expected to fail.
