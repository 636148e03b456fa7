# `resolve-fork` revives a denied delivery

**Found by** a tester's script, `resolve-fork-revives-denied-delivery`.

**How it showed.** One branch cut a false delivery off, and the other set a quota. Afterwards it counted again.

**Cause.** Both had ended the same grant, and the higher cut-off was kept too.

**Fix.** A grant that ended since the fork is merged with what the other branch allows at the same positions.

**Test.** `ForkResolutionTest.ofTwoCutOffsOfOneGrantTheLowerStands`.

**Cost.** A few more ended grants in the roster.
