# Starting a new hub publishes its change, past the check of `submit`

Status: open

**Found by** an independent test of the fixes, at 1da3a062.

**How it shows.** Of five hubs two are down, and `submit` would refuse a replacement. The new hub is joined with `--roster CHANGE` and started. Every hub then has the change, the hand-over cannot
finish, and appends stay `accepted`. Nothing is lost.

**Cause,** inferred. Hubs take a longer roster from any peer, and only `submit` and `ingest` run `SubmissionCheck`. It is a relative of [hand-over-refused-after-signing](hand-over-refused-after-signing.md).

**Left to try.** No fix has been tried. Refusing to sign such a change would end both.

**Test.** `OperatorTrustTest.startingANewHubDoesNotPublishAChangeThatSubmitRefuses`, expected to fail.
