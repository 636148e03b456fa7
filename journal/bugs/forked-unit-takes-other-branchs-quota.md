# A forked unit takes another branch's use of its quota for its own

**Found by** reading `QuotaUse` and `GrantPreview`, and then a test.

**How it showed.** A copy that had written 32 bytes held 35 to be exact. Too low a figure lets a dispatcher give a go whose take is denied.

**Cause.** The authority signs one figure for a log, and each copy counted on from that.

**Fix.** A unit that knows of another copy ignores that figure. It counts its own records, or asks its hub about its own branch.

**Test.** `RestoredUnitTest.eachBranchCountsItsOwnBytesAgainstAQuota`.

**Cost.** One more question to a hub.
