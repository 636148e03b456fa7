# The console shows a long list green though two keys look alike

Status: fixed

**Found by** the independent test of the console at f41f734.

**How it showed.** `muster query` reported the doubt.

**Cause.** The console took pages of 1,000 rows, and the doubts of the first alone.

**Fix.** It asks for pages as large as the command's, and takes the doubts of each. Two keys on different pages are
still compared by neither, as [the manual](../../spec/doubts.md) says. Both values are right, and a read of either key has the doubt, so no go rests on it.

**Test.** The console's test "a long list is in doubt if two keys far down it look alike".
