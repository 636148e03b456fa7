# A long look-alike log can never be settled

Status: fixed

**Found by** the independent test of dispatch at f41f734.

**How it showed.** With 10,500 entries under a look-alike key, `resolve` exited with 0 and every later decision
was a no-go.

**Cause.** `resolve` read one page of doubts, and superseded entries went on filling that page.

**Fix.** Superseded entries are no rows of the answer any more, and `resolve` reads every page.

**Test.** `DoubtRulesTest.supersededEntriesOfALookAlikeLogTakeNoRoom`, which also runs the story by the rules of
0.2 and shows their answer. `DoubtsTest.aLookAlikeLogOfSeveralPages` runs the commands. The script
`resolve-leaves-doubt-for-good` now exits with 0.

**Cost.** A read of the key passes over the superseded entries one by one. It is part of [the second rules of
doubt](../second-rules-of-doubt.md).
