# A proof lacked doubts that the console showed

Status: fixed

**Found by** a review of the console in a browser.

**How it showed.** With R8 open and r8 closed, or a closure that a grant denies, the page said IN DOUBT and its proof verified as plainly open. So did that of `query -o`. A downloaded proof of a list named no sum that was in doubt. Past 100 keys with only denied records, the page mentioned no more.

**Cause.** The console asked `/v1/checks` for what a decision would meet. `query -o` went by the list's own doubts, and `format=file` had just one page.

**Fix.** A read that makes a file runs the same checks, and adds the signed Doubts or Overruled page of each key that they mark. `verify` reports the latter as `denied_records`. The checks end with `more` when they are cut short. To sign look-alikes into every page of a list was the other choice, and would cost every bulk read a seek for each row.

**What it cost.** A proof of a list costs its hub a query for each key.

**What is left.** A hub, or whoever holds the file, can leave those pages out. Only a doubt of the page's own keys is in its signed bytes.

**Test.** `CrossingDoubtsTest`.
