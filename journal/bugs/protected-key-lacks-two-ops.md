# A protected key with a number and a sum is not in doubt

Status: fixed

**Found by** [an independent check](../independent-check-of-questions-and-privacy.md), with two hubs.

**How it shows.** In a sealed or erasable kind, add 50 to a key, and `set` it to 5. A plain kind gives the doubt `two_ops`. Here there is
none, and `--total` gives 50 with no row in doubt. A query of the key still lists both values, and `decide --take` is still a no-go.

**Cause.** The rule asks whether the `set` value is a whole number, and hubs see only its clear fields.

**Fix.** A protected `set` with no clear field is taken for a number, by the rule and by `count`. A first fix had the writer
say so in a flag, which [hubs of 0.4.0 could not read](../query-version-2.md).
[Every other rule that looks at a value](../sealing.md#rules-that-look-at-a-value) was checked too.

**Test.** The transcripts of `protected.txt`, in Java and JavaScript; the index's twin tests.
