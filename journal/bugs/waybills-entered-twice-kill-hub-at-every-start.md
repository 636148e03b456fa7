# A read keeps something for each waybill that was entered twice

Status: fixed

**Found by** a tester's script, `waybills-entered-twice-kill-hub-at-every-start`. It is a lead only: the heap grew by about 650 bytes a name, but no hub died in the tester's runs.

**Cause.** A read kept the result of each search by name until it ended, with no bound. The conditions that a verdict rests on could also grow by one for each name.

**Fix.** The results are in a cache of about 25 MB. A verdict that rests on over 4,096 conditions notes no more, and is not used again.

**Cost.** A search is repeated if tens of thousands of others came between its uses.

**Test.** `MuchUsedNamesTest`, story `waybills`. It first looked at the heap too seldom, and saw 23 MB where the read held 46, so the cache was halved.
