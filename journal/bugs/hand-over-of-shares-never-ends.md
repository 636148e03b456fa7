# A hand-over of shares does not end after a forced change

Status: open

**Found by** `muster sim --seeds 9300669 --erasing --granting --attaching`, one of 3,200 seeds. It has not been seen on real processes.

**How it showed.** After a forced change, with one hub of the roster destroyed, the hand-over was still under way three minutes after the last fault.

**Cause.** Two hubs had shares of a file that needed three. After a declared loss a saved file may have that few, so both waited for the dead hub, which might have the third.
Both stayed in the roster, so the wait protected nothing.

**A fix that was undone.** A forced change did without such a file if every hub that had or might have a share stayed. That [lost a photo at the next change](change-after-forced-one-frees-needed-share.md), which is worse than a wait.
A sound form must remember the file past the end of that hand-over, and the hubs' notes have no place for that.

**Way out.** Start the hub, or force it out.

**Test.** `ShareHandOverTest.norDoesItWaitForThatHubOverAFileOfWhichOnlyHubsThatStayHaveShares`, which is expected to fail.
