# An excerpt of a long file counted twice

Status: fixed

**Found by** a tester, with the script `excerpt-of-long-file-doubles-with-no-doubt`.

**How it showed.** Five rows of a list of 2,000 were imported again by another unit. Their sums doubled with no doubt.

**Cause.** Two unnamed files were compared by samples of 256 rows.

**Fix.** Where a sample is full, or the rows are protected, the amounts that the two have in the sum itself are compared.

**Test.** `sheets.txt` and `protected.txt`.

**Cost.** While two such imports share a sum, and one has rows that no count takes in, each read of its doubts passes over their postings.
