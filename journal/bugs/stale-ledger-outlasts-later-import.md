# A stale ledger goes on counting after the right one is imported

Status: open

**Found by** `DepotModelTest`, at seed 218,768, the only failure in 20,000 hostile days. It has not been tried on real processes.

**How it shows.** u2, whose clock is slow, imports a ledger of 85 and undoes it. u1 imports a stale copy, of 47. u2 imports the whole ledger again, and dates that three seconds before u1's import. The sum has the 47, and no doubt.

**Likely cause,** from reading the story and the rules alone. u2's last import has the version of its first. u1's record lists that version as one that it follows, and has the later time, so the merge drops u2's as an old one. It is not even a rival.

**To try.** Give an import that comes after an undo a version of its own. Or have version 2 of the merge keep, as a rival, a record that follows something which is no ancestor of its own version. Neither has been tried.

**Test.** `DepotModelTest.norOnADayWhenAStaleLedgerIsFollowedByTheRightOne`, which is expected to fail.
