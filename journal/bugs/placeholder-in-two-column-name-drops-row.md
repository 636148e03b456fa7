# A placeholder passed as part of a name

**Found by** a tester's script, `placeholder-in-two-column-name-drops-row`. Release 0.4.0 has it.

**How it showed.** With `--name-by from,waybill`, two deliveries whose waybill was `n/a` counted once, with no doubt.

**Cause.** `RowMapping.name` tested the joined name, `WFP/n/a`.

**Fix.** It tests each cell.

**Test.** `RepeatedImportsTest.aPlaceholderIsNoPartOfAName`.

**Cost.** A column that numbers lines from 0 cannot be part of a name.
