# Different letters of one script look alike

Status: fixed

**Found by** the independent test of clients at 9e082f60.

**How it showed.** The zones `Σ` and `Ο` were look-alikes, so a take was a no-go, and the advised `resolve` emptied
the other zone. So were letters of Thai, Cyrillic, Chinese and six more scripts.

**Cause.** The new fold took UTS 39 skeletons for all letters outside ASCII. Those join what an attacker could pass
off, which includes letters that every reader of the script tells apart.

**Fix.** A letter passes only for a character of another script, and of a script's letters only one passes for
each. The Persian and Arabic forms of yeh and kaf stay joined, since the keyboard chooses between them.

**Test.** `SpellingTest.noTwoLettersOfOneScriptAreJoinedButThoseOfTwoKeyboards` goes through every letter that UTS
39 recommends, and fails without the fix. The script exits with 0.

**Cost.** Small `σ` typed for `o` is missed. The fold was not yet released, so it has no new version.
