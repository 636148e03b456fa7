# A ledger that came back to earlier amounts lost a delivery

**Found by** a run of 10,000 `ROUGH` stories of `LedgerModelTest`, at seeds 100808, 103508 and 106118.

**How it showed.** One unit imported a ledger, and it was counted. At a second unit, a row was deleted and an equal delivery added. When the first unit imported again, with `--hub`, that delivery dropped out of the sum, with no doubt.

**Cause.** The sheet had come back to the first version's keys and amounts. No sheet record lists its own version in `follows`, so the first unit never learnt that its import was replaced. It gave the new row the counted row's name.

**Fix.** `KnownImports.keepOnly` takes a saved import for replaced if the hub lists another of its version, and not it. Listing the version in `follows` was weighed, but a copy would then seem to replace what it copies.

**Test.** `RepeatedImportsTest.aLedgerThatComesBackToEarlierAmountsKeepsItsNewRows`.

**Cost.** None.
