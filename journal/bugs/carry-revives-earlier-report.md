# A carry brought back an earlier report

Status: fixed

**Found by** a tester, with the script `carry-revives-earlier-report`.

**How it showed.** A withdrawn closure was carried, and the "open" before it, which the cut-off kept, gave a go.

**Cause.** A copy does not end the earlier reports of its origin's log.

**Fix.** Such a winner is `revived`.

**Test.** `revived.txt`.

**Cost.** One `resolve` ends the doubt.
