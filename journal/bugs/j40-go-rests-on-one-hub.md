# A go rests on one hub's word

Status: open

**Found by** the design of decisions.

**How it shows.** A hub signs that a closed road is open, with a true proof of its frontier. `decide` gives a go. A
full audit later proves that hub a liar.

**Why the dispatcher cannot tell.** A proof commits to each unit's log, and nothing commits to the records of one
key. So two stores that differ in one closure look the same to anyone who has read neither all the logs nor another
hub's answer. Showing that the reports in an answer exist does not help, since a liar need only leave one out.

| Way out | What it needs |
|---|---|
| The same answer from `b + 1` hubs | A token and an address for each. A unit has those for one hub, and hubs share no tokens. Dispatch would stop wherever only one hub is in reach |
| The asked hub collects `b` more signatures | A new message between hubs, and each signer must hold and index that frontier |
| Witnesses sign a root of the merged state | Each has another frontier, so each would keep a Merkle tree of every key at many frontiers |

Each is a new feature, and none was built. Until then, `query` at a second hub checks a go by hand.

**Test.** `DecisionAuditTest.oneLyingHubGetsNoGo`, expected to fail.
