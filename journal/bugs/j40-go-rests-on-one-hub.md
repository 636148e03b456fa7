# A go rests on one hub's word

Status: open

**Found by** the design of decisions.

**How it shows.** A hub signs that a closed road is open, with a true proof of its frontier. `decide` gives a go. A
full audit later proves that hub a liar.

**Why one hub's proof cannot do.** Heads and inventories commit to each unit's log, and nothing commits to the records of one key.
Take two clusters that differ in one record of some other unit: a closure in the first, whose hub lies, and a note in the second, whose
hub is honest. The dispatcher sees the same answer in both, and otherwise only different hashes of records that it has not read. So it
gives both the same verdict, unless it reads that record or hears another hub's answer. It cannot know which record to read, and a
liar need only leave one out. That leaves reading every log, 40 million records a day, or waiting for another hub. While none answers,
a rule that refuses the liar also refuses the honest hub.

**The attempt.** So `Decider` was made to hold back each go until a second hub agreed, under three rules. It was given the best case: it
asked all other hubs at once, over HTTP, with their own tokens and on a link with no limit. Each rule made the test below pass. Then
each decided on clean data at an honest hub, among five real hubs with `f` and `b` of 1, and with `--fresh 10s`. The table counts goes.

| The second hub must give | Idle | A sum that gets up to 50 additions a second | Another unit's backlog | The dispatcher's own delivery behind a backlog |
|---|---|---|---|---|
| Nothing, as today | 4 of 4 | 4 of 4 | 3 of 3 | 3 of 3 |
| The same bytes at the same frontier | 4 of 4 | 4 of 4 | **0 of 3** | **0 of 3** |
| The same bytes at its own fresh frontier | 4 of 4 | **0 of 4** | 3 of 3 | **0 of 3** |
| A go of its own, with its own proof | 4 of 4 | 4 of 4 | 3 of 3 | **0 of 3** |

The backlog was 100 MB at the asked hub, and all links of hubs shared 8 Mbit/s. All five hubs were `complete` before and after each
part. A first run at 1 Mbit/s showed nothing, since today's rule got only 1 go of 6 there.

**Why it was not kept.** Each rule turns right goes into no-gos when a unit comes back with a backlog, with no hub down and nobody lying.
People would then override, which checks nothing. The third rule fails least, and is the one to build if that price is accepted. A unit
has a token for one hub, so it also needs a new message by which a hub asks its neighbours, and `b` more proofs, of 341 kB at sixty
hubs, across those links for each go. That message was not built.

**Why a log that commits by key is no way out.** Such a head would let a hub prove each unit's records on a key, or their absence. It was
not built, since the argument above survives it. A head of 0.1 or 0.2 has no such commitment, and a unit that is destroyed never signs
another. Put the closure in that unit's log: the two clusters again look alike. To refuse the liar, the dispatcher must refuse every go
once one such unit has ever written, though a destroyed unit must block nothing. Even new logs would need several trees. A value also
depends on records of other keys: those that supersede it, look like it, or use its request id.

**So no fix is possible with today's messages.** A dispatcher has two sources. One is the API of the hub that it asks. The other is its
link to any hub, which carries the roster, receipts and its own log, and no other unit's records. Inventories commit to logs and not to
values. Whatever the dispatcher does with these, the argument holds. What is left is a new feature, a read that one hub relays to others.
That would still refuse a right go that rests on records which only the asked hub has yet, as the table shows.

**What is promised.** The brief has a hub dispatch from its own copy once that is proved complete, "without a round of agreement". It
guards that hub against its peers, and a lying peer cannot change its answers. It does not guard a unit against the hub that it chose to
ask. `deciding.md` says that values are that hub's word. `guarantees.md` said only that liars cost time, and now names this too, which
is no fix.

`query` at a second hub checks a go by hand.

**Test.** `DecisionAuditTest.oneLyingHubGetsNoGo`, expected to fail. Its cluster has `b` of 0, so a fix that asks `b` more hubs must
also raise that.
