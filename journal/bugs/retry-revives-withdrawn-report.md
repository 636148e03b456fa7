# A retry on another branch brings back a withdrawn report

Status: fixed

**Found by** the independent test of dispatch at f41f734, as a lead.

**How it showed.** On hand-made logs. A unit reports a road open under a request id, and withdraws that. A restored
copy retries the report at a lower position. The retry counts, nothing supersedes it, and the road is open with no
doubt.

**Cause.** `supersedes` names a record id, and the two copies have different ones. If the report had been resolved
and not withdrawn, the key would be contested, which is safe.

**Fix.** The withdrawn copy is a `reused_id` doubt while its retry is a candidate. Letting the supersession pass to
the retry would have changed Values answers that are already signed.

**Test.** `DoubtRulesTest.aWithdrawnReportThatARetryOnAnotherBranchBringsBackIsInDoubt`, which fails without the
fix.
