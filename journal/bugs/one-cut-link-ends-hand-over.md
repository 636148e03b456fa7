# One cut link ended a hand-over before a photo had been handed over

**Found by** a reading of `ShareSweep`, after [the same mistake in `RefillWatch`](one-cut-link-makes-last-shares-safe-to-stop.md). `SilentHoldersTest` then lost the photo in 10 of its 12 seeds.

**How it showed.** With six hubs and `k` = 2, a photo was saved at three. One lost its share, and the link between the other two was down. Those two were retired, the hand-over was called done, and destroying them lost the photo.

**Cause.** There were three.

1. The sweep left a file out if its known and silent holders were fewer than the `k + f` that a saved file had. That forgets holders that have lost their shares. Each of the two took the other for the one lost hub.
2. A hub passed over any peer that it could not reach itself, and its note then convinced the rest. So one cut link made a running hub count as lost, with `k` = 1 too.
3. A hub that could not read or list a share answered as if it had none. That also made the other holder `safe_to_stop`.

**Fix.** A yes names the hubs that it has not heard. `FinishedHubs` counts it only if none of those runs, and if they and the emptied hubs cannot make up `k + f`.
Hubs tell each other their links, and a hub that more than `b` peers reach is running. An answer on shares names the files that an error may hide.

| Option | Outcome |
|---|---|
| Count every silent hub as a holder, as `RefillWatch` does | Rejected on paper. One share of an upload that broke off would keep a dead hub from being replaced |
| Refuse a yes only if an unheard hub has said such a yes too | Still failed 10 of 17 cases, since a hub judged before the other's word had been relayed. That showed the second cause |
| The same, with the links told | Lost the photo in 43 of 300 seeds. Those that I read had `b` = 1: the unheard hub was a moment late, and was passed over as a liar |
| **Also refuse it while an unheard hub runs** | Chosen |

**Test.** `SilentHoldersTest`. `ShareHandOverFaultsTest` missed it because it cuts no single links.

**Cost.** With a share of a broken upload, a hand-over waits while its holder cannot hear a running hub that could make up `k`. Mending the link or stopping that hub ends the wait.
A hub that is down is still passed over within `f + b`, so it counts against the same budget as shares that were lost unnoticed.
