# After a forced change, pouches save nothing and give nothing back

Status: fixed

**Found by** a review of 0.5.0, with the script `pouch-saves-nothing-after-forced-change`.

**How it showed.** The hubs lost a depot's saved closure. The depot kept it and said that all was saved, and each later record was declined for the gap.

**Cause.** `put` began at what was saved. On a link the hub asks for the rest, and no reply carried that question back.

**Fix.** The forced change itself says how much of each log the hubs have. `put` begins there, until receipts from after the change cover the log, which `GivenBack` notes. Until then `take` exits with 3. A new reply from the hub would have cost one more trip.

**Cost.** A unit may give back once what the hubs have had from elsewhere.

**Test.** `PouchAfterALossTest`.
