# A batch with the largest mark makes the store drop later writes

Status: fixed

**Found by** running the five fuzzers, which CI leaves out (J76), after 86,633 inputs to `SegmentFuzzTest.anySegmentOpens`.

**How it showed.** A segment's header had the mark 2^63 - 1 and a right checksum. The store opened and took a write, and had lost it at the next start.
Rot cannot make such a header, and it was not tried on a real hub.

**Cause.** The next batch's mark overflowed, and a header with a negative mark is taken for damage.

**Fix.** A mark above 2^62 is damage too.

**Test.** `SegmentFuzzTest.aHeaderWithTheLargestMarkCostsNoLaterWrite`, seen to fail without the fix. The fuzzer then passed 162,818 inputs in three minutes.
The other four found nothing in a minute each: 1.3, 2.1, 2.7 and 3.3 million inputs.
