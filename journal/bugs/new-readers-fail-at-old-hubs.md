# New commands cannot follow, or write a file with doubts, at a hub of 0.2

Status: fixed

**Found by** an independent test of the feed's fixes, at ff3f4db3, as two finds. Both came with fixes, and broke the
changelog's first step, that readers can be upgraded before hubs.

**How it showed.** `query --cursor` exited with 2, "from another cluster". `query --kind K -o` exited with 2 once the
kind had any doubt.

**Cause.** I had checked old readers against new hubs, and not the reverse. The reader salted its own first cursor, and
asked for doubts by a prefix, which 0.2 does not take.

**Fix.** Only a hub salts a cursor, which also mends the cursors of 0.2. The file gets the doubts of each key that has
some, which every hub with doubts can give, and the new parameter is gone.

**Test.** `launch/upgrade/history.test.mjs` follows at a hub of 0.2, and `ChangeScanTest` holds a reader's first cursor
to 0.2's form. The file with doubts at an old hub has only the script that showed it.
