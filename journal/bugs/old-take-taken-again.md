# A ref that took stock under 0.2 takes it again at a restored unit

Status: open

**Found by** an independent test of the upgrade, at d230d364.

**How it shows.** With a token that names its kinds, the ref gets a second go, and 300 are left for 400.
