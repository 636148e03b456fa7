# A slow desk counted a delivery twice

**Found by** the script `slow-desk-counts-delivery-twice`.

**How it showed.** A count with no hub was dated at its proof, so a delivery during the counting passed for later.

**Cause.** The unit's clock was behind the proof, and the counter passed over that.

**Fix.** It is refused until `--hub` or `--time` gives the time.

**Test.** `CounterTest.aTimeOrAClockThatIsBehindTheProofIsRefused`.

**Cost.** Nothing. A clock that is slow by less than the counting took still cannot be seen.
