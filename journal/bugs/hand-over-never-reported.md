# A finished hand-over of attachments is never reported

Status: fixed

**Found by** `AttachmentsTest` on a machine with a load average over 200.

**How it shows.** `roster submit` says for ever that it waits for the retired hubs.

**Cause.** A hub keeps its links with retired hubs only while something calls for them, and it called only on an answer of "not yet". If the links lapsed between two questions, nobody was left to answer.

The first fix had only the asked hub call again, and the test failed as before. The *other* new hubs had dropped their links, since they had no room and took no share in the first 10 s. They later got their shares from a peer, which the retired hubs never saw.

**Fix.** A hub keeps its link while a retired hub compares shares with it. Every question has all hubs call, while any share is still owed. `SharesTest` has the case.
