# A late seal left in the clear an override that quotes the sealed report

Status: fixed

**Found by** a trial of the operator's tools, on real processes.

**How it showed.** A key has a saved plain report. A dispatcher with no link queues a newer one, and overrides with `--despite`. The kind is then sealed. The report reaches the hubs sealed, and the decision in the clear, with the requirement that the report refutes. If 0.5.0 queued it, it also quotes the value.

**Cause.** The rule for what a decision gives away was written twice. `Dispatcher` knew that a refuting report may be hidden though the values in the proof are not, and the late encryption did not. The first copy had a gap too: it looked only if no other requirement needed protection, so an erasable kind could hide the need for a seal.

**Fix.** One rule, in `Requirement.wouldGiveAway`, which takes the decision.

**Cost.** A few more overrides are encrypted.

**Test.** `AwayUnitTest.soIsAnOverrideThatItsQueuedReportRefutesThoughHubsHaveAPlainOne`.
