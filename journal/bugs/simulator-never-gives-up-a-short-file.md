# The simulator took a wait that the spec demands for a hand-over that never ends

Status: fixed

**Found by** `SimulationTest.savedAttachmentsOutliveTheHubsThatMayBeStopped`, with seed 12 at c1c9af6e. The fault was the simulator's. No hub did anything wrong.

**How it showed.** Six minutes after the last fault, the hand-over of shares had not ended.

**A wrong guess.** The last fault in the trace is `OLD_DISK` at a new hub, just after all hubs were replaced. It played no part. Printing each hub's state showed that all waited for the retired hubs h1 and h4, and that every other hub had said yes.

**Cause.** h1 was destroyed. A fork was then resolved by force, and h1 stayed in the roster. That left h4 with the only share in reach of 11 files of the abandoned branch, each of which needs two.
An ordinary change then retired both. h4 cannot tell a destroyed hub from a stopped one that has the second share, so [it must wait](change-after-forced-one-frees-needed-share.md), and its log named each file and said to start h1 or force a change.
The simulator dropped those warnings. Its administrator forced a change only if every awaited hub was destroyed, which is half of [the spec's rule](../../spec/attachments.md#the-hand-over): a running holder of such a file is awaited too.

| Option | Outcome |
|---|---|
| Have the holder say yes | Reasoned. It loses a file whose other holder is only stopped, which `ShareHandOverTest.norDoesALaterOneWhateverRestartsCameBetween` forbids |
| Force whenever a destroyed hub is among the awaited | Reasoned. It would hide a running hub that is stuck for any other reason |
| **Force only if each running hub that is awaited has shown why** | Chosen |

**Fix.** The administrator still waits three minutes, and still needs a declared loss and an awaited hub that is destroyed and retired. A running hub may now be awaited beside it, if its log has named a file since the last change of hubs,
and the disks of the roster's hubs really have too few shares of that file. The hand-over must then end after the forced change. Traces show the warnings. With this, seed 12 of that build ends 4 s after the forced change.

**Test.** `ShortFileTest.aChangeIsForcedIfTheRunningHubHasTheLastShare` scripts the story, and fails without the fix. `butNotIfItIsAwaitedForAFileThatCanBeRebuilt` shows that another wait is not excused.
The script's first form passed without the fix: it emptied the disks before the sender had heard that the file was saved, so the file was sent again.

**Not covered.** The administrator never forces out a destroyed hub that stays in the roster. By the code, a seed that retires only the holder of such a file would fail in the same way. None is known.
