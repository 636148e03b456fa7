# J72 to J74: tests of links that had been weakened

Status: fixed

Found by the review of the tests' history.

| Row | What had gone | Now |
|---|---|---|
| J72 | Draws gave no thin unit a backlog, and needed no lagging hub for a save | A draw promises links that carry its load, so it stays so. Both hardships have a test of their own in `DamagedLinksTest`: `aThinUnitSendsItsBacklogWhileItGoesOnWriting` and `aSaveThatNeedsAHubThatCannotKeepUpComesAtThatHubsPace` |
| J73 | `FailoverTest` no longer had an idle unit among crowded hubs | It has again, for 300 s and not 60, and allows one dial where 0.1 allowed three. The unit that writes has 0.1's three dials in the first minute, and a bound for four more minutes, where 0.1 had none |
| J73 | `SabotageTest` sent no negative timing | That field has left the report, and no other can be negative. The false time that is left gives a negative round trip, but the test passed with the clamp taken out. It now checks the round trip too. Negative clocks in packets are in `FalseClockTest` |
| J74 | `DeliveryTest` demanded no order | Order between hubs was given up on purpose, and `EchoTest` has the reports that overtake. Units still rely on it, and only `InboxTest` showed it. `aUnitsMessagesArriveOnceAndInOrderThoughThePathChanges` has the old losses and the old changes of path together, and fails with the order taken out |
| J74 | `PacingTest` allowed 1.2 times a link with no buffer, not 1.15 | Back at 1.15 for 10 MB/s. **At 1 MB/s it stays weaker:** the hub sends 1.168 times the link |

That last figure is the price of taking up to 13% of loss for damage, which stopped wide hubs on lossy links from cutting
their rate every few seconds. An exact binomial deviation in `UplinkLoss` gave 1.160, and was not kept.
