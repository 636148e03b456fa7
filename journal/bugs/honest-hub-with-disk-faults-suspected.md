# An honest hub with disk faults may be named a suspect

Status: fixed

**Found by** the independent test of hubs at f41f734, as a lead.

**How it showed.** Of twelve simulated hubs, one's disk gave no reads, and within a minute a suspect was named.

**Cause.** A hub that could not read a record answered as a withholder does, with nothing, and counted on its next
inventory to show damage. A failed read of `tree` notes none. And damage that is mended or withdrawn at once is gone from
the inventory that the auditor looks at.

**Fix.** To an audit, such a hub sends the log's seal with no record, and is listed as `unresponsive`. A liar gains
nothing, since it could already stay silent. Taking "refuses writes" as the excuse would have come too late, as only the
scrubber notices an outage.

**The same mistake elsewhere.** `Donor` caught a failed read of records, and not one of `tree` while it chose the branch.
That would have left the link's queue of pulls waiting for an answer that never came. It now catches both.

**A relay cannot get a hub named** by forging the sizes in a routed report. That is from reading the code. Only hubs with
a direct link are audited, a routed report from one is dropped, and the verdict needs an inventory made after the
refusal. A new link begins with a whole report, so no forged size is carried forward.

**Test.** `SamplingTest.aHubWhoseDiskGivesNoReadsIsNotAccused`.
