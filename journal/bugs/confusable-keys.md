# A key typed in another script is another key

Status: fixed

**Found by** the independent test of dispatch at f41f734.

**How it showed.** A closure of M03 with a Cyrillic М raised no doubt, and the road got a go.

**Cause.** The fold had no table of look-alike letters.

**Fix.** Letters outside ASCII are folded by their UTS 39 skeletons, and digits by their values.

**Test.** `SpellingTest.theseLookAlike`; `theseDoNot` guards keys that must stay apart. The first fails with
the old fold. Also `DoubtRulesTest.aKeyInAnotherScriptLooksAlike`. The script `confusable-keys` now exits with
0.

**Cost.** ICU4J is a new library of `proof`. It is loaded only for text that is not ASCII. It is part of [the
second rules of doubt](../second-rules-of-doubt.md).
