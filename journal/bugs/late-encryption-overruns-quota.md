# Late encryption overruns a quota

Status: fixed

**Found by** a tester, with the script `late-encryption-overruns-quota`. It came with [late protection](../protecting-late.md), and release 0.4.0 does not have it.

**How it shows.** A backlog filled about half of a unit's quota, and began with a record of a kind that was then protected. Hubs denied its last 327 records, among them a road closure. `flush` said so, and exited with 1.

**Cause.** Each record from the first protected one on is replaced by a copy that states its origin. A quota charges for those bytes, and for the encryption.

| Option | Why not |
|---|---|
| Leave out origins that do not fit | A correction by the old id would miss its record, and a restored backup would count deliveries twice |
| Hold the backlog until the quota is raised | The records would not count either, and only the unit would have them |
| Send the backlog as it was queued | A leak cannot be undone, and a denial can |
| Charge no record for an origin or encryption | Units would admit ordinary records that hubs of 0.4.0 deny, and an upgrade would revive denied ones |
| Charge a unit's own copy exactly as its original | The plaintext is padded, so hubs cannot know that size |

**Fix.** `QuotaCharge` takes off the most that replacement can add, for a copy whose origin is its own unit's. Units, hubs' tallies and queries of version 2 use it. Version 1 charges as before, so the merge, the index and the JavaScript checker keep both figures.

**Test.** `AwayUnitTest.whatItAdmittedUnderItsQuotaStillCounts`, now with 15 encrypted records, so that sparing the origin alone would fail. Two transcripts and `SecondVersionTwinTest.onlyVersion1ChargesAQuotaForTheOriginsOfAUnitsOwnCopies` hold the three programs together.

**Cost.** A thief who marks records as such copies has up to about 430 bytes of each for 16. A quota never kept those off the disks. A reader of 0.4.0 still sees the backlog's end as denied.

**Carried records.** One that was carried from another unit and then encrypted late kept that origin, and paid for its encryption after it was admitted.
Making encryption free for every copy [was tried and undone](old-quota-count-rejects-honest-denial.md), and a fix needed a mark that 0.4.0 never wrote. A [masked origin](../masking-origins.md) is one, so from level 0.5 such a copy is charged as the unit's own.
`AwayUnitTest.soDoesWhatItCarriedFromAnotherUnit` and a transcript test it.
