# Saves can stay slow for over a minute after a wide route heals

Status: open

**Found by** playing `DamagedLinksTest.aRouteLeavesAFullSpareLinkOnceAWideOneHasHealed` with twelve seeds, at 32 kbit/s and 50 records a second. The test itself plays one.

**How it shows.** A save needs a hub that is reached only over a full spare link. A wide route then heals. A minute later, saves still take over 600 ms for ten seconds or more
in one seed of the twelve (seed 7). At 41d5450c it was two (8 and 10).

**Cause.** Not found. In one traced run both ends took the wide route within ten seconds, and saves stayed slow for a hundred more. So the hub may go on pulling from the thin donor.

**A fix to try.** The rule that gives a slow donor's last pulls to an idle one, in [the catch-up that is not yet in the product](../narrow-downlinks.md).
