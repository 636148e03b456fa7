# Blank answers beside a constant wiped a closure

Status: fixed

**Found by** a tester, with the script `blank-answer-beside-constant-wipes-closure`.

**How it showed.** A form with only a remark replaced a closure by `{"source": "patrol"}`. A blank `-{amount}` refused the whole form as bad JSON.

**Cause.** The gateway asked whether the filled value was empty, and not whether its questions were answered.

**Fix.** A `set` or an `add` is not made if its value names questions and all are blank, in groups and repeats too.

**Test.** `FormRulesTest.whatSurroundsBlankAnswersIsNoReport`.

**Cost.** `{"state": "closed", "why": "{why}"}` has the same shape, so it too makes no record without a reason. Such a rule must name a required answer.
Leaving the questions of the key out of the test was rejected, since it would close that way out.
