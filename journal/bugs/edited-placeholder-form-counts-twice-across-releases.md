# An edited form with a placeholder waybill counts twice across releases

Status: fixed

**Found by** a tester's script of this name.

**How it showed.** A form with the waybill `n/a` went to a gateway of 0.4.0 and to an upgraded one. After any edit it counted twice, with no doubt.

**Cause.** [The first fix](placeholder-form-counts-twice-across-releases.md) assumed that an old edit's request id names its original. It does not, and the transcripts had the same wrong guess.

**Fix.** Readings are paired by the version's own id, and are then of one [delivery](../deliveries.md), as is whatever supersedes them. That replaces the separate rule of doubt.

**Tests.** The transcripts in `forms.txt`, which now have the old gateway's real ids.

**Cost.** After most edits the sum is doubled and in doubt, until it is counted. An old gateway writes the amount again for any edit, so the two no longer match line for line.
It is also in doubt if an old gateway has another form with the same placeholder and amount.
