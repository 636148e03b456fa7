# Two routes publish a roster change unchecked

**Found by** a reading of the code. Its tests reproduce it.

**How it shows.** A change that `roster submit` would refuse could take effect, and stop saving or proving, as [through an export](unit-export-turns-on-release.md).

**Cause.** Only the commands used `SubmissionCheck`. A unit's `ShowRoster` and a raw `POST /v1/ingest` did not.

**Fix.** The judging is now `ChangeCheck`, which both the commands and `/v1/ingest` call. A site with no link must still take a change that is published, so `ingest` can say `checked=true`. It says so only after a 409, since earlier hubs would refuse the parameter.

A unit shows its roster only to bring an order to erase, and the protocol's thread cannot run that check. So a hub takes from a unit only what goes on from its own roster, up to the first change of hubs or of release.

**Test.** `OperatorTrustTest.norDoesAProgramThatPostsIt`, `RosterCommandsTest.aForkIsNotSubmittedAndOneThatGetsInIsResolved` and `OrdersToEraseTest.butItDoesNotPublishAChangeOfHubsThatCameBeforeTheOrder`.

**Cost.** A unit that has erased records which it had yet to send must wait at a hub that lacks both the order and a change of hubs before it, until that hub gets the change.
