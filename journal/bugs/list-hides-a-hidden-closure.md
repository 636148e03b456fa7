# A list hid a hidden closure

Status: fixed

**Found by** a tester, with the script `list-hides-a-hidden-closure`.

**How it showed.** A read of one key was in doubt, and the list and its CSV said "open".

**Cause.** `hidden_report` was worked out only for one key.

**Fix.** Version 2 works it out for lists too.

**Test.** `QuestionsTest.aListIsInDoubtOfAHiddenReport`.

**Cost.** A list reads each `set` series twice.
