# A hand-over of shares did not end after a forced change

**Found by** `muster sim --seeds 9300669 --erasing --granting --attaching`, one of 3,200 seeds. It has not been seen on real processes.

**How it showed.** After a forced change, with one hub of the roster destroyed, the hand-over was still under way three minutes after the last fault.

**Cause.** Two hubs had shares of a file that needed three. After a declared loss a saved file may have that few, so both waited for the dead hub, which might have the third.
Both stayed in the roster, so the wait protected nothing.

**Fix.** A forced change does without such a file if every hub that has or may have a share of it stays, and the silent ones are down and at most `f`.
The hubs mend the file if those return. A retired hub with a share is still waited for, since stopping it could lose the file.

**Test.** The seed, and in `ShareHandOverTest`, `norDoesItWaitForThatHubOverAFileOfWhichOnlyHubsThatStayHaveShares` and the test after it.

**Cost.** Such a file cannot be read while the hub is down, though the change is called done.
