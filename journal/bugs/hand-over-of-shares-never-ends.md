# A hand-over of shares does not end

Status: open

**Found by** `muster sim --seeds 9300669 --erasing --granting --attaching`, one of 3,200 seeds. It has not been seen on real processes.

**How it shows.** After a forked roster, two forced changes and an emptied disk, the hand-over is still under way three minutes after the last fault.

**Cause.** Not traced, and no fix was tried. It may be the price of no longer taking a silent holder for one with no share.

**Test.** `SimulationTest.aHandOverOfSharesEndsAfterForcedChanges`, which is expected to fail.
