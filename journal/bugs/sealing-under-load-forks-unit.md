# Sealing a kind under load forks a unit

Status: fixed. No release had it

**Found by** the [trial of sealing and pouches](../trial-of-sealing-and-pouches.md), with the script `sealing-under-load-forks-unit`.

**How it showed.** A unit wrote steadily while its kinds were sealed, at hubs whose syncs took 1 s. Nothing was killed or cut. Its log forked, and its old "R1 closed" contested its later "open". One run with syncs of 300 ms did not show it.

**Cause.** A hub [refuses a batch that may predate a protection](../knowing-what-has-left.md), and a refusal ends the link. That dropped the answers to earlier batches, which were written and not yet synced. The unit's next hub did not show them yet, so the unit replaced them with sealed copies.

**Fix.** The hub holds such a batch until it has answered all that it wrote from that link, and refuses it then.

**Cost.** The refusal comes a sync or two later, once for each link and change of protection.

**Test.** `ProtectingUnderLoadTest`. Without the fix, with syncs of 300 ms, the hub held 53 records of which its unit had heard of 45.
