# Images of retired hubs prove a stale copy complete

Status: fixed

**Found by** the independent test of hubs at f41f734.

**How it showed.** In reach of a present hub, two images gave a fresh proof that lacked saved records.

**Cause.** As in [forced-out-hubs-keep-saving](forced-out-hubs-keep-saving.md).

**Fix.** The same. It cannot help against someone who keeps the images out of reach on purpose.

**Test.** `OperatorTrustTest.hubsThatMissedTheirRetirementLearnOfItFromOneThatRefusesThem`. The script
`retired-images-prove-stale` now exits with 0.
