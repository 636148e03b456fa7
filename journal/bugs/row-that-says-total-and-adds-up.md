# `--totals skip` leaves out a real row that says "total" and equals the rows above

Status: not a bug

Found as a lead by the independent test of the fixes to units and imports at 7272d48.

**How it showed.** `B,total loss,100` after rows of 60 and 40 is left out.

**Why it is no bug.** Cell for cell it is a subtotal, and the user has asked to skip those. Without the option the file is refused.
With it, the command names each line that it left out. If the file has its own total at the foot, that shows the row to be real, and
[it counts](total-damage-taken-for-a-total.md).
