# One wrong clock made other hubs' proofs look old

Status: fixed

Found by the independent test of readers at f41f734.

**How it showed.** With one hub's clock in 1970, fresh proofs of the others failed `verify --max-age`.

**Cause.** A proof is dated by its oldest witness, and the hub took whichever `R` answered first.

**Fix.** A hub whose inventory is dated over 30 s before it arrived counts only 2 s after it arrived, as long as
`R` hubs with right clocks are being heard. Leaving it out altogether would let a liar among those keep reads
`provisional`. Choosing among the witnesses at hand would not do, since a fresh proof is built as soon as there
are `R`.

**Test.** `WaitingReadTest.aHubWhoseClockIsFarBehindIsAWitnessOnlyIfItIsNeeded`. The test fails without
the fix. The script exits with 0.

**Cost.** A fresh read waits for a slower hub, or about 2 s more, while a clock is wrong. If fewer than `R`
clocks are right, or the hub's own is behind, the proof is still dated wrongly.
