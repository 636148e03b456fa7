# A unit that once forked does not give back its saved records

Status: fixed

Found by the independent test of units at f41f734.

**How it showed.** `flush` exited with 0, and hubs that were restored from an export lacked a saved record.

**Cause.** The unit compared its saved size with the longest tip on any branch. It also took one hub's
`accepted` for enough, which was a lead of the same test.

**Fix.** The unit needs new receipts for its own head, which it checks by root. A hub that lacks that head asks
for the records. See [what `flush` waits for](../settling-a-unit.md).

**Test.** `RestoreTest.receiptsFromBeforeTheAttemptDoNotSettleIt`. It fails without the fix. The script
exits with 0.

**Cost.** `flush` needs a current hub, and waits for a round of inventories even with nothing to send. Units and
hubs have two new messages.
