# A finished hand-over of attachments is never reported

Status: fixed

**Found by** `AttachmentsTest` on a machine with a load average over 200.

**How it shows.** `roster submit` says for ever that it waits for the retired hubs.

**Cause.** A hub keeps its links with retired hubs only while something calls for them, and it called only on an answer of "not yet". If the links lapsed between two questions, nobody was left to answer.

**Fix.** Every question calls for them while any is still owed. `SharesTest` has the case.
