# A follower missed that another count had won

Status: followers are told what to do

**Found by** `FollowerModelTest`, once its random logs were sometimes short.

**How it showed.** A follower's sum was 9, and a query's was 0.

**Cause.** One count covered an entry that the hub still lacked, and another count lay within that entry. Until the entry is whole
the two are rivals, and the later time wins. The record that completes it ends the rivalry, and can be any record of that log, even one
outside the follower's filter. No page said to read again.

**Why the hub cannot say so cheaply.** It would have to look up each record that a page passes among the entries of all counts, which
are up to 900 for each, and know that the follower had seen that count first.

**What is done.** Until that moment the sum has the doubt `rival_counts` or `lacked_records`, and the follower has been given it. The manual
says to query such a sum after each complete page, and the model does so. A follower that ignores this keeps the rival's sum, and the doubt,
until it next reads the answer.

**Test.** `FollowerModelTest`, with details, seed 30.
