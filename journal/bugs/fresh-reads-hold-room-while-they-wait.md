# Fresh reads hold room while they wait, and delay plain ones

Status: fixed

**Found by** [a trial of the hubs' new budgets](../trial-of-backlogs-and-memory.md), on real processes.

**How it showed.** Three hubs hold 150 keys of 20 kB, so a page of them is 3.5 MB of JSON. One hub is 1.5 s from its
peers, each way. There 120 readers share a token, and each asks for that page with `fresh_ms=10000`, takes the reply at
once, and rests for 2 s. One more asks for it plainly, and another for one absent key. Each run lasted 90 s, and the
table has the last 45.

| Run | Fresh reads served | Fresh reads with 503 | Slowest plain page | Slowest small read |
|---|---|---|---|---|
| 19f6b692 | 504 | 41 | 16.7 s | 0.1 s |
| The same, and twelve readers stall for 8 s early on | 513 | 24 | 15.1 s | 0.3 s |
| That, with 60 readers | 506 | 0 | 3.5 s | 0.1 s |
| 0.5.0, with 120 readers and the stall | 969 | 49 | 0.9 s | 0.4 s |
| 19f6b692, with 120 readers and 1 ms each way | 2,495 | 0 | 0.8 s | 0.2 s |

No answer was checked for its rows. The machine was busy, so the counts are rough.

**Cause,** from reading. Inventories come together, so many fresh reads end together, and some find no
[room](../room-for-answers.md). `ReadRoutes.inRoom` waits for it and starts the whole read again, with a new moment of
asking. So the read waits another round trip, and holds 4 MB or more that it does not use. About eight such reads fill a
token's share. Those that end their first wait meanwhile join the line, and plain pages wait behind them. The 20 s of
patience also start before the first wait.

**Fix.** A request remembers the name of the proof that its wait ended with, and starts again from that proof. It does
not keep the proof alive, since thousands may wait for room. If the proof is gone or has grown too old, the read first
gives up its spare room, and then waits for another. The patience now counts only waits for room.

Keeping only the first moment of asking would not have done. A read with a nonce would still have waited for a new
inventory, and one that had ended `provisional` would have waited all its time again.

**Test.** `SharingProofsTest.aFreshReadThatFoundNoRoomStartsAgainFromItsProof`, and the one after it.
