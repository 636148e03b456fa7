# An issue whose column `truck` had the ref in another spelling counted beside the take

Status: fixed for refs with one stem, and open for a bare number

**Found by** a trial of the fixes to deciding and importing, on real hubs. Release 0.5.0 has it too.

**How it showed.** `TRUCK-9` took 100 of 500. The store's ledger had an issue of 100 with `Truck 9` in its column `truck`. The sum was 300, with no doubt.

**Cause.** The merge works out [loose marks](../refs-and-their-spellings.md) for an issue's name and cells. But an import stores only a digest of a cell, and that was of the exact ref.

**Fix.** An issue's row also stores the digest of the mark of that cell's stem. The merge is unchanged.

**Cost.** Such a cell takes two of a row's four citations. The exact ones are kept first.

**What is left.** A bare `9` in such a cell does not meet `TRUCK-9`. That mark depends on the amount, so a corrected row would seem to cite another truck. A take of 0.5.0 has no loose marks.

**Test.** `CitedLoadsTest.soIsAnIssueWithThatRefInAnotherSpelling`. `orWithJustItsNumberAndItsAmount` is expected to fail.
