# Two wide forms hang a unit

Status: fixed

**Found by** the script `phones/wide-form-hangs-unit`, on release 0.4.0.

**How it showed.** Two forms of under 1 MiB, with 140,000 different names under `meta`, kept a unit with two cores from answering anyone for minutes.

**Cause.** Any name was allowed under `meta`, and each was found by a search of all its siblings. Each turn of a repeat searched the same way, and could copy an answer of 1 MiB into its key.

**Fix.** `FormNode` reads a form once, keeps only what the blank form has, and finds children in a map. An answer that is too long for a key is refused before it is copied.

**Test.** `FormRulesTest.whatTheBlankFormLacksIsNeverRead` and `aLongAnswerIsNotCopiedIntoTheKeyOfEachTurn`.
