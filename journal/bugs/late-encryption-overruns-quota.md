# Late encryption overruns a quota

Status: open

**Found by** a tester, with the script `late-encryption-overruns-quota`. It came with [late protection](../protecting-late.md), and release 0.4.0 does not have it.

**How it shows.** A backlog filled about half of a unit's quota, and began with a record of a kind that was then protected. Hubs denied its last 327 records, among them a road closure. `flush` said so, and exited with 1.

**Cause.** Each record from the first protected one on is replaced by a copy that states its origin. A quota charges for those bytes, and for the encryption.

| Option | Why not |
|---|---|
| Leave out origins that do not fit | A correction by the old id would miss its record, and a restored backup would count deliveries twice |
| Hold the backlog until the quota is raised | The records would not count either, and only the unit would have them |
| Send the backlog as it was queued | A leak cannot be undone, and a denial can |
| Do not charge for the origin of a copy at its original's position | The likely fix. It changes a signed rule, so proofs, the hubs' index and the checker need both versions. Encryption would still be charged. Not built |

**What to do.** Raise the quota with `muster roster set --quota`. Hubs keep denied records, and they then count.

**Test.** `AwayUnitTest.whatItAdmittedUnderItsQuotaStillCounts` is expected to fail.
