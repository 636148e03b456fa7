# Withdrawing a mistake buries the closure before it

Status: fixed

**Found by** the independent test of dispatch at f41f734.

**How it showed.** A unit closed R12, reported it open by mistake, and withdrew that. Another unit's older
"open" then stood alone and got a go.

**Cause.** A branch whose last record was superseded was dropped, whoever had superseded it and why.

**Fix.** A record that only its own unit supersedes, from an unrelated key, is withdrawn and settles nothing.
The unit's report before it is in doubt if a candidate that is no newer says something else. If the other unit's
report is newer, or agrees, the go stays.

**Test.** `DoubtRulesTest.withdrawingAMistakeDoesNotBuryTheReportBeforeIt`, which also runs the story by the
rules of 0.2 and shows their answer. The script `withdrawal-buries-closure` now exits with 0.

**Cost.** It is part of [the second rules of doubt](../second-rules-of-doubt.md).
