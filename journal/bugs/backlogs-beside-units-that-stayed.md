# A hub that alone holds a backlog spreads it a second or two late

Status: fixed

**Found by** `CatchUpTest.bothWaysGoAtOnceAndCostOthersLittle`, in virtual time, when [the window](../one-window.md) replaced the intake rates.

**How it shows.** A hub returns with 6,000 records that no other has, on an uplink of 5 Mbit/s. The test wants them everywhere 11 s after its links are up, which needs a full uplink from
the first second. By then 0.4.1 had spread them all, and the window has spread 4,700 to 5,500. Other units' proofs are as quick as before.

**Causes,** from traces.

- The window starts at 16 kB. Those small bundles go to each peer first-hand, since the pacer still has its first guess, and the uplink overflows. The window is then cut.
- With its units gone, only inventories open the window, and they come late while the hub's own catch-up fills its downlink.
- Once the hub has units again, a backlog gives way to the queue that the pacer keeps in a full uplink. Without that rule it reached 5,450.

**Fix.** The test has passed, unchanged, since a hub sends fewer copies once its uplink has a queue, which bears on the first cause. Other changes came at the same time, and the margin was not measured.
The test then failed again with any change of timing, so the uplink was counted. Of 625 kB/s, 380 were records, 75 parity and 55 inventories. The first window's seven copies cost two more seconds.
A bundle that no unit waits for now goes in one copy, with no parity. Over four seeds, the others then held 26,310 to 27,210 of 27,500 records by second 15, where they had held 25,760 to 25,920.
When the backlog also heeded its own uplink's queue less, all of eight seeds had ended by then.

A returning crowd failed `ReturningCrowdTest` at first too, with a p99 of 640 to 930 ms against 700. It passes with the new pacer.
