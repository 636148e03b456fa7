# A ledger in the South Asian number format was refused

Status: fixed

**Found by** a trial of deciding and importing, on real hubs.

**How it showed.** Every amount with the usual format for lakhs and crores was refused, though it shows only its digits. 0.5.0 took it.

**Cause.** A format's sections were always taken for positive, negative and zero. This one picks them by size.

**Fix.** Sections for large numbers are passed over if they show only digits.

Our first fix took negative numbers too. We then had LibreOffice show -120000 in that format, and it gave `120,000`, with no minus. So a number below 0 is still refused.

**Cost.** None.

**Test.** `WorkbooksTest.aFormatThatSaysMoreThanItsCellIsRefused`.
