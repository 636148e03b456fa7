# A sum that 0.2 resolved is corrected a second time, with no doubt

Status: open

**Found by** an independent test of the upgrade, at d230d364.

**How it shows.** A sheet that a count under 0.2 made up for is replaced after the upgrade. The sum is 1,050 for 600.
