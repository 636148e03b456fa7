# Two depots' trucks with one ref arrived as one

Status: fixed

**Found by** a tester's script, `two-depots-trucks-with-one-ref-arrive-as-one`.

**How it showed.** Two depots each sent a TRUCK-1 with 100. The camp entered both under that name, and its sum was 100, with no doubt.

**Cause.** `TRUCK-1` passed for a serial number, though the hub held takes of two units under it.

**Fix.** In [version 4](../fourth-query-version.md) a name is not sure if two units have takes under it, so such receipts are in doubt as `unsure_name`.

**What it cost.** One of those trucks that is entered twice, by a form and a ledger, is in doubt too.

**Test.** `trucks.txt`. `LaterVersionTwinTest` holds the index to the merge.
