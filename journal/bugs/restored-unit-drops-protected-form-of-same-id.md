# A restored unit dropped a protected form that reused an id

**Found by** a tester's script, `restored-unit-drops-protected-form-of-same-id`.

**How it showed.** After a restore, a "closed" form had the `instanceID` of a saved "open" one. It got 201 instead of 409, and the road stayed open. In a plain kind it replaced the first form. Release 0.4.0 drops it too.

**Cause.** Facts that differ under one id mean another form only if both were read by the same rules. The rules' hash was in the note alone, which a restore loses. And a protected mismatch was trusted
only under the same rules, since a record of 0.4.0 or of another key never matches.

**Fix.** The request id has six digits of the rules' hash, so the log tells all that the note did. A mismatch is trusted for any record of this key: the unit now knows the shorter digest of 0.4.0 too.
If the rules have changed, or 0.4.0 took the first form, what differs is written, as in a plain kind.

**Test.** `PhoneStory.reuseIds` restores both gateways at the end of each story, and wants 409 for every reused id. It failed at seed 0.

**Cost.** Eight bytes in each phone's record. One change of rules in 16 million goes unnoticed, and a retry across it can then get 409.
