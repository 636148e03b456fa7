# `resolve-fork` keeps the higher of a grant's two moved cut-offs

**Found by** a tester's script, `resolve-fork-keeps-higher-grant-cut-off`.

**How it showed.** Both branches gave `--keep`. A false delivery that the kept branch had cut off counted again.

**Cause.** A moved cut-off was exempt from merging, so both stayed.

**Fix.** The exemption is gone. A branch withholds a right wherever it lacks it, if the unit had that right, or if that branch has itself moved or ended the grant that gives it.

**Test.** `MergedGrantsTest`.

**Cost.** None.
