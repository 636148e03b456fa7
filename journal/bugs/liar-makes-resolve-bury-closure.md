# A lying hub made `resolve` bury another road's closure

**Found by** a test of the real system, with a proxy that rewrote one URL before one hub. Release 0.4.0 has it too.

**How it showed.** A clerk resolved R7. The hub answered with the doubts of `r12`, and the clerk's unit superseded the closure of R12. Honest hubs then confirmed a go.

**Cause.** `decide` compared the signed query with its question, and `CheckedRead`, under `resolve`, `count`, `decide --cancel` and `carry`, did not. It also took a missing cursor, which is not signed, for the end of an answer.

**Fix.** Both read through `AskedQueries`. Each later page must start where the signed answer before it ended.

**Test.** `EasierAnswersTest.aKeyIsNotResolvedWithTheReportsOfAnother`.

**Cost.** None. A false answer to the right question is [another bug](liar-forges-row-to-supersede.md).
