# A closure with no reason is hidden by an older report

Status: open

**Found by** a tester's script, `closure-with-no-reason-is-buried`, in two runs of two.

**How it shows.** A phone's newest report is a closure whose optional reason is blank. It drops out of the candidates when an older "open" is edited or sent late.
The road then reads open and uncontested, where it should be closed and contested. A `hidden_report` doubt still stops a go.
Two of the script's six cases came with f517b1524, and release bce50d03 answers them rightly. In the other four that release is worse, since it raises no doubt.

**Cause.** `SubmissionRecords` gives a report with only fixed content the clock 0. It therefore stands only as the phone's last record or last edit.
Any later edit or blank report of that key takes both places.

**Likely fix, not tried.** Such a report needs a way to stand by its date while it replaces no other. That has not been designed.

**Test.** It has no test yet.
