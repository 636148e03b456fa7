# "Held" needs evidence

**Problem.** Four scripts had `audit` say HELD of a truck that went down a closed road. [The review](auditing-a-period.md) cuts each log by its dates, and so misses a report that was entered late.
It then merged a wider frontier too, and took agreement for proof. Each script found a way to make both wrong. The model test could not see that, since it skipped every story with a backdated record.

| Option | Why not, or why |
|---|---|
| Widen the second frontier to the end of each import, and to more units | That mends three scripts. But a frontier is a prefix, so it always brings in later records that can hide the late one |
| Merge exactly the records that are dated before the override | A new merge rule: ids, counts and quotas rest on whole prefixes |
| Unknown whenever any record on its keys is late | Sound, but an evening's ledger would turn a truck that went down a closed road from a no-go into unknown |
| **The same, but a term that is unmet, with nothing late on its own keys, stays a no-go** | Chosen |

A record is late if it is dated before the override, and either stands or is denied today and is not in the frontier, or is a row whose import ends after the cut. A carried copy is not late if its original stood then.
If the roster's dates are out of order or in the future, so is a record that stands under only one of the two rosters.

**Cost.** An override that takes from a sum is now unknown once any earlier delivery to that sum is entered late, though more stock could hardly have stopped it. Such a delivery can also put the sum in doubt, so we did not special-case it. The report still says what the other records give.

**The test.** `AuditModelTest` now backdates in two stories of five, also at desks. An override with nothing entered late must get the exact truth, whatever else is backdated. Any other may hold only if it names each late report of its road. 600 seeds pass.

**Not done.** Each override still [merges its keys from the start](bugs/audit-reads-key-again-for-each-override.md).
