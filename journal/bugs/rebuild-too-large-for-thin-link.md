# A stripe cannot be rebuilt over a thin link

Status: fixed

**Found by** the independent test of hubs at f41f734, as a lead.

**Cause.** A rebuild asked for about 1 MB at once, and gave it 10 s.

**Fix.** It has at most 128 KiB in flight, which 128 kbit/s carries in that time.

**Test.** `SampleTimeTest.aStripeIsRebuiltFromColumnsThatComeAtSixKilobytesASecondEach`, which never ended
without the fix.

**Cost.** A full stripe takes about 32 round trips where it took 4. The lead's other half, that back-to-back
samples once starved coding, was not tried.
