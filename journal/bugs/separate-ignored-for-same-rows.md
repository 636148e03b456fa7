# `--separate` is ignored if the rows equal an earlier import's

Status: fixed

Kind: Wrong. **Found by** an independent test of imports, on real processes, at d230d364.

**How it showed.** A second truck with the same load is not added. With dates for times, a road's second closure of the day is dropped, and `decide`
gives a go. Both exit with 0.

**Cause.** The option was heeded for equal rows only under `set` with no `--time`.

**Fix.** An import is of one *saving*: its rows, with the file's name and time. Under `--separate`, a saving that has not come before is a
new import, and one that has changes nothing, so a retry is safe.

**Option left aside.** Counting every new saving. A script that fetches its file again before a retry would double a sum. So the same rows
under the same name are refused, as they are if the unit has no note of the earlier file's name.

**Cost.** A script that always gives `--separate` now counts a renamed copy. The changelog says so.

**Test.** `SameRowsTest`: `aSecondEqualLoadCountsOnceUnderSeparateAndIsUndoneByItself` and the four tests after it.
