# A cold hub fails reads

Status: fixed

**Found by** a trial of 3,000 queries a second on hot keys, from a hub's start. It is in [wide reads](../wide-reads.md).

**How it shows.** 14% of the queries failed, nearly all in the first 15 s. No answer was wrong.

**Cause.** The hub refused them. Its line held 256 reads, which at that rate is 85 ms, so cold code or any pause filled it.

**The first fix.** A line may be longer until 10 s after it was last empty. A lasting overload is refused as before.
These are the first 16 s, with three hubs of four cores, in turn on a machine that also started sixty other hubs on its other cores.

| Of 47,924 reads | A line of 256 | Longer for 10 s |
|---|---|---|
| Failed | 10,461, 1,455, 3,921 | 6,844, 0, 0 |
| The queries' p99, s | None | None, 1.5, 2.9 |

**The second cause.** A client opened a connection for each read that was waiting. A hub that was a second behind then had thousands to accept, closed some as strangers', and refused all past 4,096.
Now a client has at most 256 plain reads unanswered at one hub, which is that hub's line. The rest wait at the client, at no cost to either.
These are the first 16 s of 3,000 queries a second, with three hubs that share two cores in slow motion.

| Of 48,200 reads | Before | After |
|---|---|---|
| With 5 cores' worth for the hubs, which is too few, once: refused by the hub | 7,632 | 0 |
| Never sent, since the generator had 8,192 under way | 10,078 | 4,978 |
| With 7, twice in turn: failed | 0, 0 | 0, 0 |
| The queries' p99 there, s | 0.8, 1.6 | 0.9, 2.1 |

**What is left.** A cold hub still answers in a second or two at first. More than 4,096 separate readers at once are refused, as the manual says.

**Tests.** `ReadLimiterTest.aBurstBeyondTheLineIsServedInOrder` and `HubClientTest.requestsBeyondAHubsLineWaitAtTheReaderAndAreAllAnswered`.
