# While its hub is silent, a desk's dry run can confirm a guess

Status: open

**Found by** reading [the fix for a quoted record](desk-dry-run-quotes-record-that-its-token-may-not-read.md).

**How it shows.** The desk has a hub's own token, which may not read some plain kind. While that hub is silent, a dry run of an override passes for the value that the unit's own report has, and is a no-go for any other. Protected kinds and cluster tokens are not affected.

**Cause.** Only the hub knows what its own token may read. The unit keeps no note of that, and to treat every kind as unreadable would put `--despite` on every truck.

**What a fix would take.** The unit would store the token's kinds when the hub last answered. Not tried.

**Test.** `OverrideTest.aPlainKindGivesNoGuessAwayWhileTheTokensHubIsSilent`, which is expected to fail.
