# The audit merges a key's history again for each override

Status: open

**Found by** the script `audit-reads-key-again-for-each-override`.

**How it shows.** A sum had 20,000 deliveries, and 60 overrides took from it. `audit --decisions` used more than ten times the CPU of a full audit, which the manual says it equals. With 100,000 deliveries each override took 14 s.

**Cause.** `OverrideReview.judge` builds a `FrontierRecords` for each override, and `OverriddenTerms.judge` merges that override's keys from their first records. `withMissed` walks them once more. Nothing is carried from one override to the next, so the cost is the overrides times the history.

A second merge for each override has been removed, and the script has since passed once, on a busy machine. That lowered the cost of each override, and left the product.

**Test.** `AuditCostTest.manyOverridesOfOneSumCostLittleMoreThanOne` is expected to fail. It counts allocated bytes as the measure of work.
