# The JavaScript checker did not say that an answer was cut short

**Found by** comparing it with `muster verify`.

**How it showed.** A proof file that lacked pages of its answer was called valid, with no other word.

**Cause.** Each page is signed alone. The checker hashed answers and never read them, so it did not see where a page pointed on.

**Fix.** `pages.mjs` reads each page's `next`, and follows the chain as `muster verify` does. The verdict has `answer_whole`, and the text says CUT SHORT. The answer's last byte is not enough, since a place can end in 0 too.

**Test.** `agreement.test.mjs` compares `answer_whole` on every proof, and drops each page in turn. `random.test.mjs` reads the pages of random histories.

**Cost.** A signed answer that cannot be read is now invalid.
