# `1008` and `WB-1008` counted as two loads

Status: fixed

**Found by** a tester's script, `waybill-without-its-prefix-counts-twice`.

**How it showed.** A form had one and the ledger the other, and both counted, with no doubt.

**Cause.** A stem keeps a name's letters, so a bare number was like no other name.

**Fix.** In [version 4](../fourth-query-version.md), a name may be one with the bare number that follows its letters. A number of one or two digits needs the same amount too. `WB-1008` and `DN-1008` stay apart.

**What it cost.** One more look-up and entry in the index for each such name.

**Test.** `alike.txt`. `LaterVersionTwinTest` holds the index to the merge.
