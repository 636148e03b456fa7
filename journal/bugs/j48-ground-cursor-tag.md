# A unit can grind two branches with one cursor tag

Status: fixed

Known from `journal/following-changes.md`.

**How it showed.** A cursor had four bytes of each branch's root. About 65,000 tries give a unit two branches
with the same four, and a follower that had passed one took the other for it, and never got its records.
Queries were not affected.

**Options.**

| Option | Verdict |
|---|---|
| A longer tag | Eight bytes fall to 2^32 hashes, which is minutes. Sixteen make a cursor of 900 units 23 kB, too long for a URL |
| A salt, in a cursor of version 2 | I wrote this first. 0.2's command and Java client parse each cursor that a hub sends, and would have refused it |
| **A salt XORed into the last four of the cursor's eight bytes of cluster id** | Chosen. The layout stays, old clients pass it on, and a cursor of 0.2 is one whose salt is 0 |

**Fix.** A hub gives a cursor a salt once it has reached a frontier, and its tags are hashes of the salt and the root. A unit that cannot see
the follower's cursor has one chance in 2^32.

**Cost.** A hash for each log on each page. A hub of 0.2 refuses a salted cursor as another cluster's. Until a
follower first catches up, its tags are as weak as before: [readers may not salt them](new-readers-fail-at-old-hubs.md).

**Test.** `ChangeScanTest.aBranchWhoseRootBeginsLikeThePassedOneIsNotTakenForIt`, whose roots are made up to
begin alike. No real pair was ground.
