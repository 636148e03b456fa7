# A stripe of a few large records is almost never sampled

Status: fixed

**Found by** the independent test of hubs at f41f734, as a lead.

**Cause.** A survey drew a record, and sampled the stripe that held it.

**Fix.** It draws among the coded stripes.

**Test.** `SamplingTest.aStripeOfAFewLargeRecordsIsDrawnAsOftenAsOneOfManySmallOnes`, which fails without the
fix.

**Cost.** Each draw lists that log's columns.
