# A restored unit doubles a sum with no doubt if it repeats an import under `--separate`

Status: open

**Found by** the independent test of the late fixes to imports. It came from [giving such rows ids of their file](equal-load-lost-after-restore.md). No fix has been tried.

**How it shows.** Import with `--separate`, restore the unit, fetch the file again and repeat the command. The sum is 20 for 10, `complete` and in no doubt. So it is with an untouched file, if only the second import has the option.

**Cause.** The rows' ids depend on the option and on the file's name and time, and a restored unit that has not read its log believes the option. There is probably no doubt because the unit goes on in the same log, with no fork.

**Why that fix stays.** Before it, a true second load at a restored unit was reported as saved and never counted, and a second closure was lost in the same way.

**Left to try.** Have a unit that knows it was restored ask for `--hub` under `--separate` too. Or doubt two imports of one unit with the same rows and the same file name.

**Test.** `SameRowsTest.aRefetchedFileHasTheSameIdsAtAUnitThatHasForgottenIt`, expected to fail. It compares ids, with no hub, so a fix by a doubt needs another.
