# Room for a read's answers

**Problem.** Turns bound how many reads work at once, but a read that waits lends its turn out, and keeps what it has
made. Up to 4,096 could wait so. [Mirrors](bugs/mirror-renewals-kill-hub.md) waited for other hubs' signatures with
16 MB each, and [lists](bugs/crowd-of-lists-kills-hub.md) waited for their turns with 2 MB each. The budget for replies
saw none of that.

| Option | Outcome |
|---|---|
| Fewer waiting reads | Bounds a count and not bytes. Small decisions would be refused beside a few mirrors |
| Reserve the most that a read may need, first | That is 20 MB for any short proof, so about four decisions could wait at once |
| Wait for room in the middle of a read | Reads that each hold a part wait for each other for ever |
| A budget for each sort of read | Nothing for a token's share, and the bytes would change budgets just as the reply is ready |
| **One lease from the first answer to the last byte sent. A read that finds no room drops all, waits, and starts again** | Chosen |

Only the last was built. The lease is the one that replies had, so its rule holds for answers too: the larger a lease,
the more must be free, and a token's own bytes count twice. Small reads therefore pass large ones. Freed bytes go first
to those who wait. A read of many answers waits for sixteen times what it had reached, up to 20 MB, so it seldom starts
a third time. After 20 s it gets a 503.

An answer is charged once it exists, so the answers that are being made need a bound of their own. Turns are that, but
for lists and long reads, which are made with the turn lent out. Each of those now needs one of twelve places, and keeps
it until it has its turn back. Reads that return for their turns no longer queue behind new ones.

**A wrong guess.** Starting a read again seemed to have no side effects. But a mirror's request has a nonce, and the hub
went by the first inventory that had taken it in, which was older than the second start. The read then waited out its
10 s and failed. The test found that, and the hub now goes by the last such inventory.

**Cost.** A read that finds no room does part of its work twice. A reader whose token's share is held by its own slow
connections now waits 20 s for its 503, which came at once before.

**Not bounded.** A waiting read keeps its proof alive. Readers share proofs, and we did not try thousands of waiting
reads that each have a large one of their own.
