# A withdrawn spelling that is then mended doubts the agreed waybill

Status: fixed

**Found by** a tester's script of this name.

**How it showed.** The office withdrew a second entry of `WB-881`, spelt `wb-881`. Its team then mended the spelling, and the right sum was in doubt. No release had the bug.

**Cause.** The office's 0 spoke against every other name of the [delivery](../deliveries.md), also that of the first team's entry.

**Fix.** A 0 does not dispute an amount that somebody entered under that name in the first place.

**Test.** A transcript in `mended.txt`.
