# The fold misses dashes, apostrophes and unseen characters

Status: fixed

**Found by** the independent test of dispatch at f41f734.

**How it showed.** A closure was missed under a key that differed by U+2212, U+00B4, U+FE0F or the case of ß.

**Cause.** The fold was a hand-made list.

**Fix.** It uses NFKC_Casefold, the Dash property, and the skeletons of UTS 39 for apostrophes.

**Test.** `SpellingTest.theseLookAlike`; `theseDoNot` guards keys that must stay apart. The first fails with
the old fold. The script `fold-misses-latin-look-alikes` now exits with 0.

**Cost.** ICU4J is a new library of `proof`. It is loaded only for text that is not ASCII. It is part of [the
second rules of doubt](../second-rules-of-doubt.md).
