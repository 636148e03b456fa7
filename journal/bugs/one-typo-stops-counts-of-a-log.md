# One mistyped key stopped every count of a long log

Status: fixed

**Found by** a tester, with the script `one-typo-stops-counts-of-a-log`.

**How it showed.** One entry under `Ward-1` made each count of 1,500,000 under `ward-1` time out.

**Cause.** Each entry of the long log is a doubt of the mistyped key, and all were read. The long log itself was also read record by record, and not from its table.

**Fix.** A look-alike log of over 100 entries is taken to have a match, and logs with look-alikes are counted from the table.

**Test.** `BoundedReadsTest.aMistypedKeyDoesNotHaveACountReadTheLogThatItLooksLike`.

**Cost.** The mistyped key is named as in doubt even by a filter that no entry meets.
