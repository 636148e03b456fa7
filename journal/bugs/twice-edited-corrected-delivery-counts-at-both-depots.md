# A corrected delivery that is edited and then moved counts at both depots

Status: fixed

**Found by** a tester's script of this name.

**How it showed.** The office corrected 100 to 90. The phone edited it to 80, which was in doubt, and then moved it, which ended the doubt. So it was if the office had corrected an entry of its own.

**Cause.** Corrections were followed only forward from the very record that moved.

**Fix.** A move that keeps its number no longer frees that. If the number is mended too, the 0 conflicts with any add of its [delivery](../deliveries.md).

**Tests.** `TwoEditorsModelTest`, and transcripts in `mended.txt`.
