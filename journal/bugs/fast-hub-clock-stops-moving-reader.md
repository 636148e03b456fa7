# One hub's fast clock stopped its readers

**Found by** a test of the real system, with one hub's clock two months fast. Release 0.4.0 has it too.

**How it showed.** A dispatcher whose cluster token had 30 days to run was told that it had expired, and never asked another hub.

**Cause.** A client takes a 401 for what every hub would say.

**Fix.** A 401 carries the hub's date. If the token has expired by that and not by the client's own clock, the client moves on. Moving on after every 401 was simpler, but a revoked client would then search out any hub that has yet to hear of it.

**Test.** `MovingReadersTest.aRefusalThatOnlyAHubsClockExplainsIsAReasonToAskElsewhere`.

**Cost.** None.
