# A fast clock at the authority erased today's records

Status: fixed, before any release

**Found by** an independent check of erasure.

**How it shows.** With the authority's clock 400 days fast, `erase --keep 30d` erased records that were seconds old. Units then refused every new record of that kind for a year, and nothing could undo it.

**Cause.** The expiry's time came from one clock, on a machine that is meant to stay offline.

**Fix.** `--keep` needs a hub or a proof file, checks that proof, and counts back from the earlier of its as-of time and the local clock. The authority's clock and the witnesses' must now all be fast.

**Tests.** `EraseTest.anExpiryGoesByNoLaterTimeThanHubsHaveProved`.
