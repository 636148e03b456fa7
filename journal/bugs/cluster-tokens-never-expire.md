# Cluster tokens never expire by default

**Found by** a review of the manual's limits.

**How it showed.** A hub that is cut off accepted a revoked token for as long as it stayed so, and a forgotten token was good for ever.

**Cause.** `token add` had no default expiry.

**Fix.** A cluster token lasts 90 days unless told otherwise. A day would bound more, but would stop every reader whose authority is out of reach.
Every token now depends on hubs' clocks, so [a reader must leave a hub whose clock is fast](fast-hub-clock-stops-moving-reader.md).

**Test.** `ClusterTokensTest.aTokenExpiresThoughNobodySaidWhen`.

**Cost.** Operators must replace tokens. One that is signed on a machine whose clock is over 90 days slow never works.
