# A `resolve` on a forked unit's shorter branch leaves a doubt

Status: open

**Found by** an independent test of sums, at 83cac42f.

**How it shows.** A unit resolves a sum, is restored from an older backup, and forks. It resolves the sum again. That exits with 0, and the
sum is right but still in doubt. Another `resolve` ends it.

**Cause.** [What a correction saw](../what-a-correction-saw.md#forks) of a forked unit's corrections and undos is judged by position and count.
