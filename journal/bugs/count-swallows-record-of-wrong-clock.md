# `count` swallowed a record that a wrong clock made during its wait

**Found by** the fixing of [a narrower case](fast-clock-take-lost-during-count.md).

**How it showed.** A take or delivery that was made while `count` waited for its hub passed for counted, with no doubt, if its clock was slow or it was an imported row.

**Cause.** Only its date told such a record from an earlier one.

**Fix.** A hub notes the sizes of its logs twice a second, by its own clock. After a wait of over two seconds, the counter asks which records arrived in the rest of it. If one is in the sum and is dated at another time, nothing is written.

| Weighed | Why not |
|---|---|
| A plain read before the wait, to compare with | A frozen hub answers that late too |
| Refuse after any slow read | Nothing could be counted over a slow link |
| Cover only what the hub had at the start | A delivery that was saved at other hubs a moment earlier would be in doubt |

The first two seconds are left. A take that a fast clock made just before the count, and that took a second to arrive, has the bytes and the arrival of one that a less fast clock made just after. Refusing both would stop every count that follows a late entry.

**Test.** `CounterTest.norATakeByAWrongClock`, which was `norATakeByAFastClock`. Its take now arrives at the end of the wait, as it does at a frozen hub. `ReadCommandsTest.aHubSaysWhichRecordsHaveJustArrived`.

**Cost.** One more request after a slow read, which a hub of 0.4.0 cannot answer, so the count must be tried again. So must one at a hub that is catching up on that sum. A mistyped year no longer blocks counts on a slow link.
