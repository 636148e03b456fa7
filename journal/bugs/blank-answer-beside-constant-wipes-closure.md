# Blank answers beside a constant wiped a closure

Status: fixed

**Found by** a tester, with the script `blank-answer-beside-constant-wipes-closure`.

**How it showed.** A form with only a remark replaced a closure by `{"source": "patrol"}`. A blank `-{amount}` refused the whole form as bad JSON.

**Cause.** The gateway asked whether the filled value was empty, and not whether its questions were answered.

**Fix.** If all its answers are blank, an `add` is not made, nor a `set` with no content. A `set` with fixed content is written, and ends none of the phone's reports.

The first fix made no such `set` at all, and a review found that worse. `{"state": "closed", "why": "{why}"}` has the same shape, so a closure with no reason was dropped and told 201.
Comparing with the phone's standing report would take a search of the log, and cannot be done for a protected kind.

**Test.** `FormRulesTest.blankAnswersMakeAReportOnlyBesideFixedContent` and `SubmissionsTest.fixedContentBesideBlankAnswersIsHeardAndEndsNoReport`.

**Cost.** Such a report contests its phone's earlier one, which gives no go. A later report with an answer ends that.
