# Turkish capitals are taken for other text

Status: fixed

**Found by** the independent test of dispatch at f41f734.

**How it showed.** A closure under İZMİR was missed for izmir, and GEÇİLMEZ met `!=geçilmez`.

**Cause.** The fold lowered İ to i and a combining dot, and kept the dot.

**Fix.** The new fold drops it. Decisions of version 3 compare by that fold.

**Test.** `SpellingTest.theseLookAlike`; `theseDoNot` guards keys that must stay apart. The first fails with
the old fold. The script `dotted-i-gives-go` now exits with 0.

**Cost.** ICU4J is a new library of `proof`. It is loaded only for text that is not ASCII. It is part of [the
second rules of doubt](../second-rules-of-doubt.md).
