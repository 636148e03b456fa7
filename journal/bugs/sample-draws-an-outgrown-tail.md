# `sample` drew only an outgrown tail

Status: fixed

**Found by** the console's test of sampling, which timed out in three of five runs.

**How it showed.** A unit wrote 12,000 records, which fit one stripe, while its log was sampled in a loop. Each reply said `available`, but only of records 0 to 207, and "1 of 58 stripes sampled". No number of
draws reached the others. The test waits for "N of N stripes".

**Cause.** A log's last stripe, its tail, is coded again once the log has been idle for 20 s. Until then the old tail and all that follows it count as one stripe, and a draw of that place always took the old
tail. The total was then estimated from that stripe's few records.

**Fix.** If the log has outgrown its tail, the draw asks for the first record past it. Hubs code that stripe from the last boundary, so it covers both.

A second cause gave the same symptom. Until a hub has had spare time to look at a log's records, it guesses 700 bytes for each, and that guess of the total stood even when the sampled stripes had covered the whole log.
Now it does not.

**Test.** `VerdictsTest.stripesThatCoverALogAreAllOfItWhateverItsSizeWasGuessedToBe`, and `VerdictsTest.recordsPastACodedTailAreSampledToo`, which counted five stripes before the fix.
