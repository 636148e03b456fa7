# A follower with a filter missed a look-alike kind

**Found by** a tester's script, `filtered-follow-misses-look-alike-kind`.

**How it showed.** `road:R12` was listed under `state=closed` because `Road:R12` was closed. That was reported open, and the follower heard nothing.

**Cause.** A feed passed over every record whose kind was not spelt exactly so.

**Fix.** With a filter, a feed also watches look-alike kinds. Their records set `roster_changed`. They are not listed, since the token may not allow that kind.

**Test.** `QuestionsTest.aFollowerWithAFilterReadsAgainAfterAReportOfALookAlikeKind`.

**Cost.** Such a follower reads again after each page that passes a misspelt kind. One that also names a key or prefix still matches keys by their exact spelling.
