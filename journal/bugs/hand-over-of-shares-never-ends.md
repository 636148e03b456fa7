# A hand-over of shares did not end after a forced change

Status: fixed

**Found by** `muster sim --seeds 9300669 --erasing --granting --attaching`, one of 3,200 seeds. It has not been seen on real processes.

**How it showed.** After a forced change, with one hub of the roster destroyed, the hand-over was still under way three minutes after the last fault.

**Cause.** Two hubs had shares of a file that needed three. After a declared loss a saved file may have that few, so both waited for the dead hub, which might have the third.
Both stayed in the roster, so the wait protected nothing. But the open hand-over was all that remembered the file: a first fix that just ended it [lost a photo at the next change](change-after-forced-one-frees-needed-share.md).

**The same loss without that fix.** If the holder was down during the forced change, the others finished without it. It came back, learnt that the hand-over was done, took its share for a leftover, and was freed by the next change.

**Fix.** A hub says yes despite such a file if every hub that has or may have a share stays, and the silent ones are down. It goes on treating its shares from before the forced change as possibly saved, whatever others have finished,
until a lap of its own finds no such file. Its note keeps the epoch of that lap. [The design note](../hand-over-of-shares.md#a-file-that-a-declared-loss-left-short) has the other options.

**Test.** In `ShareHandOverTest`, `norDoesItWaitForThatHubOverAFileOfWhichOnlyHubsThatStayHaveShares`, `norDoesALaterOneWhateverRestartsCameBetween` and `aHolderThatWasDownDuringTheForcedChangeIsNotFreedEither` fail without the fix.
`aShareThatWasShownToBeLeftOverHoldsUpNoLaterChange` shows that the caution ends. `SilentHoldersTest` draws such histories.

**Cost.** A change that retires the stopped hub or a holder still waits, as it must. Start the stopped hub, or force it out.
