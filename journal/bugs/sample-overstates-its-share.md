# `sample` reports 100% having seen two thirds

Status: fixed

**Found by** the independent test of sampling at f41f734.

**How it showed.** The hub lacked a log of large records.

**Cause.** It guessed 700 bytes a record, whatever the sampled stripes showed.

**Fix.** The total is at least what those stripes imply. Records that are not yet coded are still taken in order.

**Test.** `VerdictsTest.stripesThatCoverPartOfALogAreNotCalledAllOfIt`. The script `sample-overstates-its-share` now exits with 0.
