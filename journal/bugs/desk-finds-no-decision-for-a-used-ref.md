# The desk said that a ref had gone ahead, and then that it found none

Status: fixed

**Found by** [a trial of installing, keys and the desk](../trial-of-installing-keys-and-the-desk.md). `T1` was refused because `t1` had taken its stock, and the list below searched for `T1`.

**Fix.** If that search finds nothing, the desk lists the last day's decisions. The same trial saw the mirror's date as `1/10/2027` above rows of `10 Jan 2027`, and both now name the month.

**Test.** `desk.test.mjs`, "a truck goes once, is found, and is cancelled".
