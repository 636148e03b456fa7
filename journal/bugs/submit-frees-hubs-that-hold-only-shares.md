# `roster submit` freed retired hubs that alone had the shares

Status: fixed

Found by the script `saved/submit-frees-hubs-that-hold-only-shares`, of the independent check of bce50d03.

**How it showed.** Three hubs were swapped for three, and the new ones were restarted during the hand-over. No more shares moved, `submit` said that retired hubs may be stopped, and every attachment went with them.

**Cause.** The hubs to wait for were those that happened to be linked, or had once been asked. Both that set and the wish to link with retired hubs were only in memory.

**Fix.** The hubs to wait for come from the roster. Every hub asks them in the background, keeps its links with them until it has their word, and notes the outcome on disk. [The hand-over of shares](../hand-over-of-shares.md) has the rule.

**Test.** `ShareHandOverTest.retiredHubsAreAwaitedAndCalledAgainAfterEveryHubHasRestarted`, and `ShareHandOverFaultsTest`. The first replaces `SharesTest.retiredHubsThatOweSharesAreCalledAgainOnceTheirLinksLapse`, which called the deleted method. It demands the same, and also restarts the asking hubs. Links in `ShareCluster` now lapse as real ones do. They never had, which hid half of this bug.

**Cost.** `submit` says `handed_over` later: after a lap of every earlier hub through its shares, and with a hub down, not in a hub's first 3 s. There is a new file, `shares/hand-over`.
