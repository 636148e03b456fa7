# A count missed keys that were contested only by sealed fields

Status: fixed

Found by `QuestionsTwinTest`, once its logs had sealed records. It was in no release.

**How it showed.** At seed 30, the index counted one contested key and the merge two.

**Cause.** The columns keep a digest of what each report says. Whether two reports agree came to depend on their ciphertexts, and the digest did not.

**Fix.** The digest covers the ciphertext. The two methods lie side by side in `Content`.

**Test.** `QuestionsTwinTest.theIndexAnswersAsTheMergeDoesAtNewAndOldFrontiers`.
