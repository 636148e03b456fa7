# A restore from an export of 0.1 waits for ever if a revoked unit had over eight branches

Status: fixed

**Found by** the independent test of the operator's tools at f41f734.

**How it showed.** The hub that took the export settled, and the others never did.

**Cause.** The forced change expects every branch in the export, and hubs offer each other only eight of a revoked
log. The same stall had a second cause in a log that is not revoked: a peer may bring only eight more branches.

**Fix.** A hub does not wait for an entry that it would not list (`Holdings.awaits`), which is all that an ordinary hand-over carries too.
An entry that the authority expects is outside the quota of branches.

Our first plan was to pull every expected entry. But expectations add up, and an ordinary hand-over leaves unlisted branches behind, so a later forced change
would have waited again. Leaving them out at signing would miss a unit that is revoked afterwards.

**Test.** `ForkLimitTest.aRestoreAtOneHubEndsHoweverManyBranchesItExpects`, with 120 branches, stalled both ways without the fix. The script
`restore-waits-for-unlisted-branches` now exits with 0.
