# What reads cost a hub in a crowd

## The problem

In [the crowd on sixty machines](sixty-machines-after-the-flat-path.md) the most read hubs proved slowest, and a hub allocated 300 MB a second. I expected whole proofs and the shares of hot sums to be most of that.

Unless marked, figures are from `muster scenario one-hub scenarios/crowd.json --hub 11 --rate 20000`, which gets 160 queries a second. They are profiles of 10 s, one run of each build, on a busy machine.

## What each change gained

| Where | Cause | Change | Before, ms a second | After |
|---|---|---|---|---|
| Silent units | A search, with an allocation, for each author of each answer | A bit for each unit, set once for each proof | 37 | Under 3 |
| Sums | Three streams over all shares, to ask one question each | The fold notes the answers as it goes | 51 | 23 |
| A page | Each row was encoded only to be measured | The last row is not | 6 | Under 3 |
| Waiting for the index | Every log was walked to count the backlog, also for a message that nobody read | A running total | 14 | Under 3 |
| Scopes | Made afresh by each waiting reader, after each step of the index | Made once, resumed, and from the last one | 11 | 9 |
| A unit's proof | Two whole state trees | A kept tree | 4.4 | 3.2 |
| **All of the requests' threads** | | | **342** | **252** |
| Their allocation; the prover's, MB a second | | A proof is joined into one array only when it is sent | 65; 15 | 46; 12 |

The prover went from 83 to 66, of which about half is the new `Sizes`. What is left is flat: a seek, a signature, the token's file and JSON, each under 17.

**A sum keeps its form.** Its shares now cost about 1% of the hub, 40 s into the load. They grow until every unit has written the key. A reader who wants only the total can [ask for that](../spec/queries.md).

## Fresh reads at a much read hub

They stood in one line with plain reads, three times each, and were refused when it was full. They now have their own line for the same turns, and the two are served alternately.
A turn of their own would have let reads take three cores of four, and strict priority would have let fresh reads starve the rest. `ReadLimiterTest` shows the order. The gain was not timed.

The hub also charged each kept proof for all its bytes, so only six of a crowd's fitted, and a reader's proof could be gone before it asked for a confirmation. It now charges what is not shared. I found that by reading.

## Confirmations

A peer checked the newest head of every grown log for each request. It now checks only the logs that the request's frontier is ahead in. The asker ranked peers by 900,000 look-ups on the protocol's
thread, and now compares `Sizes`. Neither was timed, so the last figure stands: 17 ms over the round trip at the median, and 47 at p99.

## Where a fresh read waits at peak

The timed simulator at 9c3a2b68, 60 hubs, 629 reads, with probes that were not kept. Times are ms since the question.

| | p50 | p90 | p99 |
|---|---|---|---|
| The reader's own record is held | 93 | 146 | 228 |
| `R` hubs are heard | 100 | 110 | 125 |
| All that they list is held and checked | 146 | 186 | 220 |
| The proof is ready | 157 | 201 | 250 |
| From the last of the first three to the proof | 9 | 13 | 17 |

So pacing and sharing add nothing there, and a proof alone waits for no index. I had meant to build ahead of the reader's record, but that comes last in only one read of ten. The rest wait for some record that is late or lost.

## The p99 of a one-key query

It is not explained by a trace, and the target of 15 ms is missed. Three things are each enough to set it:

- On sixty machines hubs were paused by their collector for 0.99% of the time. That is the slowest 1% of queries.
- A fresh proof becomes the common one at once, so that reads do not go back, and the index heard of it only after the build. It is now told at each turn of the prover. The gain was not isolated.
- At ten a second the code is cold: a query took about 5 ms of the hub's CPU on a busy machine, and 2 at 160 a second.

## Followers

A follower sees a record only once a proof has it, and plain reads share a proof for 100 times its cost. While streams are open that is now 20 times, which may take a twentieth of a core. Followers also got two turns on four cores, where they had one.

With both changes, `bench/followers` gave 403 ms at the median and 788 at worst, for 1,000 followers with a token each. [Earlier runs](what-followers-cost.md) gave about 650 and 1,200. The hub took 1.81 cores, against 0.87 with no followers.
That is one run on 32 otherwise idle cores, which waited 115 s for their host, and the two changes were not run apart. **The p99 of saves rose from 86 to 237 ms in it,** where earlier runs lost 8 to 60 ms. The second turn is the suspect, and is still to be raced.
Followers whose pages are slow keep one turn.

## An outsider

`bench/outsider`, with four hubs and 15,000 units enrolled, on a busy machine: a short proof of 1,386 bytes took 272 to 347 ms at the hub, after a first of 1,058, and 214 to 260 ms to check. With 60 hubs it is 16 kB, or 0.13 s at 1 Mbit/s,
by arithmetic. Only one unit had written. A sum with 10,000 shares would take about 3 s on that link by itself.

## What still walks every unit

- Each proof is hashed whole, which its format requires, and copies three arrays of references. It lists the silent units. It is joined even for a reader who gets a patch.
- A scope compares each entry with the last one's.
- A proof at another hub's frontier starts from nothing, and so does a follower's cursor.
- Ordinary proofs cost three times as much as fresh ones in all. Sharing them for 2 s would save about 1.5% of the hub, by arithmetic, and make plain reads staler. It was not built.
