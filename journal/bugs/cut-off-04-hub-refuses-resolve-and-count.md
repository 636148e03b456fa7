# A road could not be resolved at a cut-off hub of 0.4.0

**Found by** a tester's script, `cut-off-04-hub-refuses-resolve-and-count`. No release had it.

**How it showed.** `resolve` said that the hub was too old to say what came meanwhile.

**Cause.** Every slow read asked for the arrivals, though only a sum needs them.

**Fix.** They are asked for when needed. For a sum, the refusal names the ways out.

**Test.** `UnheardUnitsTest.aSlowResolveOfARoadAsksNothingThatAnOlderHubCannotAnswer`.

**Cost.** A count at such a hub needs `--seen` or a short `--fresh`.
