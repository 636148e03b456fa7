# A follower is not told of an overdrawn or look-alike sum

Status: fixed

**Found by** the independent test of clients at 9e082f60.

**How it showed.** After 100, a take of 80 and a plain correction of -50, the query had `overdrawn`, and the page
with the -50 had no doubts. Nor had one with an amount under `Rice`, beside `rice`.

**Cause.** The fix of feed-hides-doubts guessed which records can bring a doubt, and asked about the whole
prefix, which finds no look-alikes.

**Fix.** A page has the doubts of each key on it that has an amount or a repeat, as a query of that key would.
Nothing is guessed, so a new cause of doubt reaches followers too.

**Cost.** Following 100,000 amounts on 20,000 keys took 45 µs of CPU a record, against 14 to 18 for as many `set`
records, which are not looked up. That is the hub and its client in one process, warm, on a busy machine.

**Test.** `FollowerTruthTest.aPlainAmountThatOverdrawsASumOrLooksLikeAnotherIsInDoubtForFollowers`.
