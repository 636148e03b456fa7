# Fresh reads waited for the thin holder of a backlog

Status: fixed

**Found by** a review that tried [the narrower rule for backlogs](../complete-beside-a-backlog.md). In one run the first two decisions were still `provisional`, with a returning unit unaccounted for.

**Cause.** Each sound hub asked the thin holders for the same records, and got them seconds apart. The first to get them listed them, and was then no witness for the others. Those did not ask it,
since they had asked already, and a pull was taken from a slow donor only for one that had lately answered.

**Fix.** A late pull goes to an idle donor that has come by its records since and still lacks the rest of the backlog, if this hub's own downlink and processor are clear. Any idle donor would not do: a hub far behind always has one, and would ask twice for everything.

| Simulated: two holders on 256 kbit/s, and five sound hubs | Fresh reads complete | Report to proof, p50/p99 |
|---|---|---|
| Before | 80% | 589 ms, never |
| After | 100% | 56 ms, 3.0 s |

Those figures are from a first form, which did not ask whether the donor lacks the rest. With it and a stricter rule for relays, one case of `DamagedLinksTest` met
[the slow saves after a route heals](slow-saves-after-a-route-heals.md), so both were narrowed to the faults that they are for.

**Cost.** The answer that was given up still crosses the thin link.

**Test.** `ListedBacklogTest.freshReadsDoNotWaitForItsThinHolders`.
