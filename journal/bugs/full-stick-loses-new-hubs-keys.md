# `roster add` on a full stick enrolled hubs whose keys were lost

Status: fixed

**Found by** an independent test of the operator's tools, with a script of this name.

**How it showed.** The change fitted and the `.hubkey` files did not. The next change published it, and running hubs were retired for hubs with no key.

**Cause.** The roster was adopted before the keys, which were only in memory, were written.

**Fix.** The keys are written and synced under other names with the change, before the roster is adopted.

**Cost.** None.

**Test.** `SigningTest.aHubWhoseKeyCannotBeWrittenIsNotEnrolled`.
