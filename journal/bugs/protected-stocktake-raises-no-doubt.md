# A protected stocktake beside a sum raised no doubt

Status: fixed

**Found by** a tester, with the script `protected-stocktake-raises-no-doubt`.

**How it showed.** In an erasable kind, `--total` gave 500 beside a `set` of 40, and a count left the 40 standing.

**Cause.** The rule looked at the clear value, which is `{}`.

**Fix.** A protected `set` with no clear field is taken for a number, also if 0.4.0 wrote it.

**Test.** `protected.txt`.

**Cost.** Such a value beside a sum is in doubt even if it is no number, and a count supersedes it.
