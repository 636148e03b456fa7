# A lying hub gives a short page in another question's place

Status: fixed

**Found by** a review of confirmations.

**How it showed.** A key had a sum and a `log`, so nothing may be taken from it. Asked for the values, a hub signed the overruled reports. Asked for those, it signed the values with
a limit of one row. The take went ahead. Both answers are true, so other hubs would confirm them.

**Cause.** The dispatcher compared each page's length with what it had asked for, but not its question, and later looked answers up by question. The overruled reports are asked for with no limit, so any length passed.

**Fix.** Each reply must be to the question that was just asked, and a question with no limit expects the usual 1,000 rows.

**Test.** `EasierAnswersTest.aShortPageCannotBeGivenInAnotherQuestionsPlace`.
