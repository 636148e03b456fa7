# A trial of backlogs and memory

We tried to break [completeness beside a backlog](complete-beside-a-backlog.md), relaying after a restart and
[room for answers](room-for-answers.md), on real processes of 19f6b692. We found no loss, wrong answer or deadlock, and
[one new delay](bugs/fresh-reads-hold-room-while-they-wait.md). The trial was short, on six cores of a busy machine.

| Tried | Result |
|---|---|
| `returning-island-stops-every-dispatch`, and its control | Both right. The go named both backlogs |
| One of five hubs returns with 135 MB of 900 kB records, after a kill. It and a peer are killed again part-way | All arrived in 83 s, for 220 MB of its uplink. None of 1,639 fresh `complete` sums lacked a saved add, and 1,294 named records on their way |
| A unit that has trimmed its first records loses the hub that accepted 30 more, and moves to an empty one | It saved all 13 s after a full hub returned |
| Forty stalled readers of 3.5 MB pages, for 8 s, beside 42 others at a cut-off hub | No 503. Large reads waited for them, and small ones took at most 1.6 s |
| The black-box checker of 0.5.0, seed 7501, with disks: 14,874 records, 3,600 reads and six faults | Only `refusal` and `mirror_stuck`, both for the reason below |

An earlier run of that seed never became complete, before any fault. It shared its cores with about thirteen other hubs,
and the host took over half of their time just afterwards. Its hubs lacked recent inventories, at a `max_age` of 6 s.
With fewer beside it, the second run took 36 s to get there. We did not try 0.5.0 under the same starvation.

## What the checker must learn

A unit now shows its mirror only if the token of `--hub` may read all of it. The checker gives most units the token
`none` and a proxy, so their mirrors answer 403, and it takes them to be stuck. It should give `muster unit` the
mirror's token. Only one unit's mirror was judged. No revocation was drawn, and there was one cancellation, so the run
says little of their new rules. Version 4 of queries upset nothing.

## The tests that these fixes changed

| Test | Reading |
|---|---|
| `StaleProofTest`, `KindGuardTest`, `ScriptedCluster`, `FlakyHome` | As strict |
| `HubClientTest.aLongQuestionIsAwaitedWhileItsHubAnswersOthers` | Sound. Five probes, a second apart, outlast the timeout of 3 s. It covers under two timeouts where it had five, and nothing covers the cap of twenty. A new test covers failed probes |
| `CatchUpTest.aSatelliteLinkIsKeptFull...` | A stricter bound, but it is expected to fail, so it guards nothing and would not notice a slower catch-up |
| `DamagedLinksTest.soItDoesWithASeedThatOnceStalled` | The same assertion. [Its bug](bugs/slow-saves-after-a-route-heals.md) is open, and needs a seed that still fails |

## Not tried

- Backlogs of enough units to reach the 96 MiB at which `LogSender` drops every unsent run.
- A backlog beside a forced change or a moved cut-off.
- Mirrors of several tokens at once. By `ApiMemory`'s rule, their leases of 20 MB could hold up one token's small reads.
- A proof file with many doubts, whose answers all count against one lease, with no bound of its own.
