# The JavaScript checker did not say that an answer was in doubt

Status: fixed

**Found by** giving the same files to both checkers. `muster verify` said "IN DOUBT", and the other only "Valid".

**Cause.** It did not look into answers unless it was given the records.

**Fix.** It says so, and gives `in_doubt`, if a read of doubts in the file has a row.

**Test.** "a file that has doubts says so" in `agreement.test.mjs`.
