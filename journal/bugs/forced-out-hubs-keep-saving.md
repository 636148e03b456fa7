# Hubs that were forced out go on saving and proving

Status: fixed

**Found by** the independent test of hubs at f41f734.

**How it showed.** Two came back in reach of the present hubs. 30 s later they still saved a record that the present
hubs' `complete` answers lacked.

**Cause.** A present hub refuses a retired hub's link, and told it nothing.

**Fix.** A hub that is refused, and believes itself in service, asks the refusing hub for its roster as a joining
node would (`RosterExchange`), and stores it. Letting retired hubs link instead would have given a stolen key the new
records, and sending the roster with each refusal would have repeated it every ten seconds for ever. Retired hubs
that know no present hub are [called by the present ones](retired-hubs-that-know-no-present-hub.md).

**Test.** `OperatorTrustTest.hubsThatMissedTheirRetirementLearnOfItFromOneThatRefusesThem`. The script
`forced-out-hubs-keep-saving` now exits with 0.
