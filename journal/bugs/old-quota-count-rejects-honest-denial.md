# A unit with 0.4.0's count of its quota rejected honest denials

Status: fixed

**Found by** a tester's script, `old-quota-count-rejects-honest-denial`. It was in no release.

**How it showed.** Release 0.4.0 carried 100 records of an erasable kind to a unit with a quota. After the upgrade the hubs counted 1,600 bytes for them, and the unit 15,590.
The unit refused reports for which it had room, and did not believe the hubs' denials.

**Cause.** To spare [carried records that are encrypted late](late-encryption-overruns-quota.md), encryption was made free for every copy.
But 0.4.0 writes such copies too, and had charged them in full, in its units' notes and in the figures that its authority signed.
With a quota of 6,000 bytes, a hub of 0.4.0 denied 62 of the 100 records, and the same hub denied none after its upgrade.

**Fix.** The change is undone. Only a copy of a unit's own record is charged less.

| Other option | Why not |
|---|---|
| Give the unit's note a version, and count again | Signed figures keep the old count, an upgrade still revives denied records, and hubs of two releases still disagree |

**Test.** The transcript `a protected copy of another unit's record is charged in full, as 0.4.0 charges it`, which both checkers play.

**Cost.** A carried record that is encrypted late can again overrun a quota.
