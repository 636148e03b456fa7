# Under a quoted kind, no requirement could name a key with a sign in it

Status: fixed

**Found by** the independent test of the fixes to sums and decisions. It was a gap in [quoting](colon-field-never-met.md), and gave no wrong go.

**How it showed.** `road:way=7:state=open` was a go, and `"osm:road":way=7:state=open` a no-go. `"osm:road":A->B:state=open` was refused.

**Cause.** The text was split into item, field and comparison before the item's quotes were read, so the colon inside them passed for the end of the kind.

**Fix.** The split reads a quoted kind first, and does not go back into it. Decisions of 0.1 and 0.2 are split as before.

**Test.** Two rows of `RequirementTest.quotesEncloseOnlyWhatNeedsThemAndNothingInOldDecisions`, which fail without the fix.
