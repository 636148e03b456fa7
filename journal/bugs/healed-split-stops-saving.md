# Saving stops while the backlogs of a healed split cross

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** Three hubs saved all through a split. When it healed, all five were far behind, all stopped
their pushes, and nothing was saved until the backlogs had crossed.

**Cause.** Each hub chose alone to take no pushes, and the transport then sent it no bundle at all, however many
hubs had chosen so.

**Fix.** The sender now chooses, in `Fanout`. Hubs that are catching up get pushes when fewer than `W - 1`
others take them, and always get records that nobody can pull. Every hub gets a request for an overdue receipt,
and pulls those logs before any backlog.

**Test.** `DamagedLinksTest.newRecordsAreSavedWhileTheBacklogsOfAHealedSplitCross`, whose run saved 16 of 195
records without the fix and all with it, and `FanoutTest`. That replaces
`BroadcastTest.aHubThatPullsIsPushedNothing`, since the choice has left the transport; it asserts the same where
saving does not need the hub. The script exits with 0.

**Cost.** A hub that is catching up may be pushed records that it cannot use yet. In that run the slowest saves
took 7 to 12 s.
