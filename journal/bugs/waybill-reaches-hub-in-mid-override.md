# An override passed a shortage if its waybill reached the hub between two reads

Status: fixed

**Found by** [a trial of the importer's dates and of overrides](../trial-of-dates-and-overrides.md), on three real hubs, with a proxy that held one read back.

**How it showed.** Another unit had WB-1 as 500, and the depot had queued it as 50. An override read the sum at a cut-off hub. The depot's link then came back, and the hub took the 50. The override went ahead with 500.

**Cause.** The [records behind the sum](override-cannot-see-rival-waybill.md) were read from a later proof than the sum. By then the 500 was a duplicate, and only counted amounts are subtracted.

**Fix.** Those reads cite the sum's proof. A short proof cannot be cited, so an override that has seen only one of those still reads from the latest.

**Test.** `OverrideTest.evenIfTheUnitsOwnArrivesJustAfterTheSumIsRead`.
