# A revocation doubled a counted ledger

Status: fixed

**Found by** a tester, with the script `revocation-doubles-counted-ledger`.

**How it showed.** Revoking the unit of a ledger's earlier version turned 600 into 1,200, with no doubt.

**Cause.** As in [cut-off-ledger-counts-again](cut-off-ledger-counts-again.md).

**Fix.** The same.

**Test.** `unseen.txt`, which both merges play, and the hostile stories of `ShelfModelTest`.

**Cost.** The sum is in doubt, and not put right, since an excluded record must change no value.
