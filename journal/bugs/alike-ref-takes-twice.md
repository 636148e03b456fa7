# A retry under another spelling took the stock twice

Status: fixed

**Found by** a tester's script, `alike-ref-takes-twice`.

**How it showed.** `TRUCK-7`, `TRUCK 7` and `TRUCK-07` each took 100 at one unit, with no doubt on the sum. The manual called them one ref.

**Cause.** A decision's request id comes from its ref's fold, and nothing looked at refs that only may be one. The manual linked to a rule that had since widened.

**Fix.** A unit refuses to take from a key under [what may be the ref](../refs-and-their-spellings.md) of an uncancelled take from that key among its last 1,000 records. In the merge, two such takes of one amount are in doubt, whichever units made them. So is an issue beside such a take.

**What it cost.** Each take reads the unit's last 1,000 records again, and has up to five more labels in the index.

**Test.** `RefsModelTest` and `trucks.txt`.
