# `query -o` believes a hub that says no confirmation is needed

Status: fixed

**Found by** a review of confirmations.

**How it showed.** A hub replied with no signatures and no reason, as in a cluster with no liars. `query -o` exited with 0 and gave no warning, though the file was one hub's word. `verify` did say so.

**Fix.** When no signature comes, the proof's own roster says whether one was due.

**Test.** `ConfirmedDecisionsTest.aHubCannotPassItsOwnWordForAConfirmedFile`.
