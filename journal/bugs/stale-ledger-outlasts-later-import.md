# A stale ledger goes on counting after the right one is imported

Status: fixed

**Found by** `DepotModelTest`, at seed 218,768, the only failure in 20,000 hostile days. It has not been tried on real processes.

**How it shows.** u2, whose clock is slow, imports a ledger of 85 and undoes it. u1 imports a stale copy, of 47. u2 imports the whole ledger again, and dates that three seconds before u1's import. The sum has the 47, and no doubt.

**Cause.** u2's last import has the version of its first. u1's record lists that version as one that it follows, and has the later time, so the merge dropped u2's as an old one.

**Fix.** An import that returns to a replaced version now lists that version among those that it follows. Version 2 of the merge never drops such a record for its version, and nor do a unit's notes.
Whoever knows of it supersedes it by its id. To any other import it is a rival, so the sum is in doubt until the right file is imported with `--hub`.

| Other option | Why not |
|---|---|
| Give the return a version of its own | A version is how units tell that a file is in place already |
| Keep a record that follows something which the later one does not | It misses a stale import that knew of the undo, and doubts plain copies with other histories |
| Go by the order of `follows` | A ledger that goes back and forth twice defeats it |

**Tests.** `DepotModelTest.norOnADayWhenAStaleLedgerIsFollowedByTheRightOne`, `NamedSheetsTest.aReturnToAVersionIsARivalOfAnImportThatDidNotKnowOfIt`, and a transcript in `sheets.txt`.

**Cost.** A correction that is imported with no hub is in doubt beside another unit's return that it did not know of. A return that 0.4.0 wrote has no mark, and is dropped as before.
