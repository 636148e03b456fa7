# Two conditions undercounted the rows that were left out

Status: fixed

**Found by** a tester, with the script `two-conditions-undercount-unjudged-rows`.

**How it showed.** Five rows could not be judged, and the answer said three.

**Cause.** Each comparison had its own number, and no sum or maximum of those is right.

**Fix.** In version 2, the first comparison of a field has the rows that any comparison of it cannot judge.

**Test.** `QuestionsTest.aRowThatAnyComparisonOfAFieldCannotJudgeIsCountedOnce`.

**Cost.** None.
