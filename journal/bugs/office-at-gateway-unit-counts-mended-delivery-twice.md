# An office and a phone at one unit make a delivery count twice

Status: fixed

**Found by** a tester's script of this name.

**How it showed.** The office corrected a phone's delivery at the unit that served the phone. The phone's edit then counted beside that, with no doubt. Release 0.4.0 does the same.

**Cause.** The rule on [deliveries](../deliveries.md) took a unit for one writer, who has seen all its own records. A gateway's edit knows only its form.

**Fix.** Each form at a unit is a writer, and so is the rest of the unit. An edit at a gateway of 0.4.0 does not name its form, so there each phone is one.

**Tests.** Two transcripts in `mended.txt`.

**Cost.** Two forms with one name and amount that are given different numbers are in doubt, also at one unit. So are two that 0.4.0 named `n/a`. A count ends that.
