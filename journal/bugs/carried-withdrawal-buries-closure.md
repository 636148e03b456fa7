# Carrying a withdrawal ends the doubt on a hidden closure

Status: fixed

**Found by** an independent test of the fixes to sums, on real processes, at 0931364d.

**How it showed.** A unit closed a road, opened it by a slip, and withdrew the slip. The withdrawal was carried. Another unit's older "open" then
won with no doubt, and `decide` was a go.

**Cause.** A record was withdrawn only if its own unit superseded it. The copy was the successor's, and so settled the slip.

**Fix.** Later holders of a unit's name speak for it. That needs no mark, so it covers the carries of 0.2 too.

**Test.** `DoubtRulesTest.aWithdrawalThatWasCarriedDoesNotBuryTheReportBeforeIt`, which fails without the fix.
