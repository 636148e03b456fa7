# A space in a required answer kept a closure out

Status: fixed

**Found by** the script `space-in-required-answer-keeps-closure-out`.

**How it showed.** A team got past a required "reason" by typing a space. Collect takes that for an answer and finishes the form. The unit answered 400 at every try, so the road stayed open.

**Cause.** The unit stripped each answer before it checked the required ones, and so was stricter than the phone. A finished form cannot be mended, since an edit needs its original.

**Fix.** The check looks at what was typed. The space is still read as blank, so it is left out of the value, and a key that is only a space is still refused.
Dropping the check was not needed: no phone sends a required answer with nothing in it, so only a broken client meets it.

**Test.** `FormRulesTest.aSpacePassesForARequiredAnswerAsItDoesOnThePhone`.
