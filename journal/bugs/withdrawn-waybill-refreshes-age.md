# Withdrawing a waybill made its sum look fresh

Status: fixed

**Found by** a tester, with the script `withdrawn-waybill-refreshes-age`.

**How it showed.** A month-old sum met `@age<=6h` after a waybill was entered under it by mistake and withdrawn.

**Cause.** The 0 that withdraws it passed for a report.

**Fix.** In version 2, an add of 0 that supersedes is no report.

**Test.** `unseen.txt`.

**Cost.** None.
