# A late report hid the unit's own closure from an override

Status: fixed

**Found by** the script `late-report-lets-override-pass-own-closure`.

**How it showed.** The depot had closed a road today. With no link, it typed in yesterday's "open", and an override passed. A hub refused the same one.

**Cause.** Both guesses kept the unit's last report by position, and ignored times.

**Fix.** [An override goes by the real merge](../all-that-an-override-has-seen.md), whose doubt `hidden_report` keeps the closure.

**Cost.** None.

**Test.** `OverrideModelTest`.
