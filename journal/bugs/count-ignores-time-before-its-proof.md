# `count --time` dropped a time before the proof

**Found by** the script `count-ignores-time-before-its-proof`.

**How it showed.** Yesterday's count swallowed today's take, and looked fresh.

**Cause.** The later of the two times was taken in silence.

**Fix.** A time over a second before the proof is refused.

**Test.** `CounterTest.aTimeOrAClockThatIsBehindTheProofIsRefused`.

**Cost.** Nothing.
