# A closure with no reason was hidden by an older report

Status: fixed

**Found by** a tester's script, `closure-with-no-reason-is-buried`, in two runs of two.

**How it showed.** A phone's newest report was a closure whose optional reason is blank. It dropped out of the candidates when an older "open" was edited or sent late.
The road then read open and uncontested, though a `hidden_report` doubt stopped a go. Two of the script's six cases came with f517b1524.

**Cause.** The merge kept three reports of a phone: the last, the newest and the last edit. A report with only fixed content has the clock 0, so any later edit or blank report took its places.

**Fix.** In version 2 of the queries, each of a phone's last 16 reports that nothing has ended is a candidate. The search was there already, but only raised the doubt.

| Other idea | Why not |
|---|---|
| Let only reports with the clock 0 stand | A blank report also takes the places of a true edit, so it would still replace one |
| Give such reports a phone number of their own | No later report would end them, and a blank patrol would replace a blank closure |
| Give them their true clock | That is [the bug before](blank-answer-beside-constant-wipes-closure.md) |

**Tests.** The plot `FIXED_CONTENT` of `PhoneReportsModelTest`, which failed in 3 of 10 stories before the fix, and two cases in `phones.txt`.
One of those expected the doubt for two edits that arrive in reverse, and now expects both as candidates.

**Cost.** A hub walks a phone's reports twice more for each read. It used to walk them once for each report searched, but only for doubts.
`BoundedReadsTest` then failed for the list of contested keys. The walks were suspected, wrongly: many candidates made the hub load the kind's table, which cannot answer for phones.
