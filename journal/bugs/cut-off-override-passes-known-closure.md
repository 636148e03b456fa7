# An override sent a truck down a road that its hub knew was closed

Status: fixed

**Found by** a tester's script of this name.

**How it showed.** A depot that is cut off overrides every truck, since no read is complete. Its hub had a closure of the road, and the truck was told to go ahead.

**Cause.** One option waived two different things: what cannot be known, and what is known to be false.

**Fix.** See [what an override waives](../what-an-override-waives.md).

**Test.** `OverrideTest`. Each of its decisions is also audited.
