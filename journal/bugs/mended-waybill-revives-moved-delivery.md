# A mended waybill brings back a delivery that the office had moved

Status: fixed

**Found by** a tester's script of this name, and a matrix of 156 pairs of changes.

**How it showed.** The office moved a phone's delivery to another depot. The phone then mended its number, and it counted at both with no doubt.

**Cause.** The edit's 0 agreed with the office's, and two units' corrections of one add were compared only if neither was 0.

**Fix.** The rule on [deliveries](../deliveries.md): the office's 0 is its last word, and has another name.

**Tests.** `TwoEditorsModelTest`, and a transcript in `mended.txt`.
