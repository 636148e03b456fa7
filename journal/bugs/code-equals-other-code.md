# `=` holds between different codes that read as one number

Status: fixed

Found by the independent test of dispatch at f41f734.

**How it showed.** The sector "3.1" met `sector=3.10`. Leads of the same test: `!=` was met by a blank field, by
"1,200" against 1200, and by an expected value typed with quotes.

**Cause.** Numeric text was compared as a number under `=` too, and `!=` took any other spelling for another
value.

**Fix.** In decisions of version 3, none of these meets `=` or `!=`.

**Test.** `RequirementTest.whatWasMetByMistakeIsNoLongerMetExceptInOldDecisions`, which also shows each being
met under version 2. The script exits with 0.

**Cost.** None.
