# A revocation said that a saved record did not exist

**Found by** running the Java tests with one hub lagging by half a second. `FollowerTruthTest`, `DecisionAuditTest` and `GrantCommandsTest` failed.

**How it showed.** `roster revoke --keep 2 --hub HUB` said "u2 has no record at position 1. Give a smaller --keep". Following that advice would exclude a saved record.

**Cause.** The unit's records were listed by plain reads, which may lag. Other hubs can save a record before this one has it.

**Fix.** The command first asks the hub for a fresh proof, after which plain reads have all that was saved. If none comes, it goes on as before.

**Test.** `SigningTest.aRevocationWaitsForAHubThatLacksASavedRecord`.

**Cost.** Five seconds for a command that lists a unit's records at a hub that cannot prove itself current.
