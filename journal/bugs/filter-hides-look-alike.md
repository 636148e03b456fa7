# A filter hides a look-alike that matches it

Status: fixed

**Found by** an independent check of the manual's promise that a filter hides no trouble.

**How it showed.** With `road:R12` open and `Road:R12` closed, a read of `R12` had the doubt `look_alike`. With `where=state=closed` it
was complete, with no row and no doubt.

**Cause.** Only records of the key itself counted as behind its doubts. The merge, the index and the checker agreed, since the
rule in `spec/queries.md` said so.

**Fix.** A look-alike's candidates, sum and entries are behind the doubt too. If one matches, the key is named as doubted, and its value
of the same op is listed. One key that is asked for by name gets the doubt even if it has no record. The table scan
leaves every series with a look-alike to the index, since its own columns no longer rule it out.

A look-alike's report is judged with the key's spelling. With its own, `@key=R12` would list `r12` too.

**Cost.** Each key reads all its look-alikes, so n spellings of one key cost n² reads. Keys with no look-alike cost what they did.

**Tests.** `KindTablesTest.aFilterShowsAKeyWhoseLookAlikeMatches`. `QuestionsTwinTest` and the checker's `random.test.mjs` hold the
index, the merge and the checker to one answer.
