# A retired hub that returned after the hand-over was awaited for ever

Status: fixed

**Found by** `muster sim --seeds 9413521 --erasing --granting --attaching`. It has not been seen on real processes.

**How it showed.** Six hubs were replaced by four, with `f = 2`, and the hand-over of shares ended. The new hubs restarted, one was destroyed, and retired hubs came back with their shares.
Three minutes after the last fault every hub still waited for the retired ones. No file was at risk.

**Cause.** A retired hub that returns is awaited until it sees its files saved by today's hubs. The coding for six hubs has `k = 2`, so it needed all four keepers, and one was dead.
A coding for four hubs has `k = 1` and needs three. But a file was coded again for that reason only while the hand-over was under way, and the hubs had noted it as done.

**A wrong guess.** It looked like [the wait after a forced change](hand-over-of-shares-never-ends.md), where too few shares are in reach. Here eleven hubs had one, and two were enough.

**Fix.** `ShareSweep` also codes such a file again while a retired hub is awaited. What a hub must see before it says yes, drops a share or calls a hand-over done is unchanged.

**Test.** `ShareHandOverTest.norARetiredHubThatReturnsAfterTheHandOver` fails without the fix. `thatHubIsAwaitedAndKeepsItsShareUntilTheNewCodingIsSaved` shows that the wait goes on if too few hubs can take the new coding.

**Cost.** Starting a retired hub while a keeper is down may have such files coded again, once, as a hand-over would.
