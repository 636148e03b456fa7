# A hub forgets a challenge before far witnesses answer it

Status: fixed

Found by the independent test of links at f41f734.

**How it showed.** Under load, with a witness 1 to 2 s away, `decide --fresh 30s` gave no go at a `complete`
hub.

**Cause.** The inventory that held the challenge was dropped after 256 more, about two seconds.

**Fix.** It is kept for 30 s, with all that follow it, up to the 4,096 that a proof's chain may have.

**Test.** `EchoTest.aChallengeOutlivesHundredsOfInventories`, which fails without the fix. The script
exits with 0.

**Cost.** Peers send echo paths for 30 s after a challenge. The proof's chain is longer when witnesses are far.
