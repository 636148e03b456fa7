# A returning hub fetches its backlog several times over

Status: fixed

**Found by** one run of `peak.json` on sixty machines, with build 2c1e6b0a. `h0` was down for 30 s, and took 152 s to catch up, where 8a1e279f took 27. It received 2.5 times the bytes that it lacked. Nothing was lost.

**What the run's trace showed.**

- The queue on its downlink stood at 49 to 52 ms, and its peers lost about 10,000 more packets a second than usual. So that link's buffer held 50 ms. Every link of the lab held 250.
- In seconds 318 and 320, with no new records, it received 37 MB a second and stored 1,000 records.
- In its last two seconds it stored 79,747 records and received 13 MB. So over 60,000 records had been waiting in memory, which is about all that `ReorderBuffer` holds.

**Causes.**

1. A pulled run that starts beyond a gap waits in `ReorderBuffer`, and was dropped in silence if that was full. `Needs` kept each log within 32 MB of its gap, but the buffer's 64 MB are for all logs.
   A dropped run is another gap, and was asked for again with all that follows it. So a buffer that had filled stayed full. No counter showed it, since a dropped run is no repeat. Release 0.4.1 has the same code.
2. 9707a728 made `PullWindow` aim at a queue of 50 ms, which that link could never pass. The window grew to three times what the link carries in a round trip, and more. The link overflowed, some donors' paths
   slowed to a few packets a round trip, and their late answers were the gaps that filled the buffer.

**Fix.** A hub asks for records beyond a gap only if they would have room to wait, with all else that it has asked for. Otherwise it asks only for what each log can take at once.
And a link that is full, but whose queue never passes the target, is taken to have the queue that the awaited bytes would make. A scenario's links now take `buffer_ms`.
[Catching up behind a short buffer](../short-buffers-and-slow-donors.md) has the figures.

**Wrong guesses.** That short runs each brought a head and a proof; that the cause was `RecentlyServed`, `RepairGrace`, or the longer runs for a crowd. Putting `PullPace` back would have hidden the first cause again.

**Tests.** `CatchUpTest.nothingIsFetchedTwiceForWantOfRoomBeyondAGap` took 52 s and 4.5 times the bytes before. `PullWindowTest.aBufferThatIsShorterThanItsTargetDoesNotLetItGrow`.
