# A sum that takes of 0.2 have overdrawn has no doubt

Status: open

**Found by** an independent test of the upgrade, at d230d364.

**How it shows.** The sum is -70, and `complete`.
