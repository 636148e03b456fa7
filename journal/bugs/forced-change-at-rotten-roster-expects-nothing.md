# A forced change at a survivor with a rotten roster leaves out records that it holds

Status: fixed

**Found by** the independent test of the operator's tools and disk faults.

**How it showed.** One bit had flipped in a roster record before a unit's enrolment. `--force --hub` expected none of that unit's 100 saved records, and two new hubs gave a
fresh `complete` answer without them while the survivor was down.

**Cause.** A hub that cannot mend its roster cuts it back, and its frontier then has no entry for later units. The command took that frontier for all that the hub holds.

**Fix.** It refuses a hub that is damaged or lost if that lists no entry for a unit on the authority's roster. Any later change file mends the hub's roster, and the command says so.
A sound hub with a shorter roster is still taken, since it cannot hold records of units that it has never known.

| Option | Why not |
|---|---|
| Have the command give the hub the authority's roster | That would publish changes that were never submitted |
| Refuse every damaged hub | It may be the only survivor, and all that could then be signed would expect nothing |

**Test.** `FormerHubsTest.norAtOneThatCannotListSomeUnitsSinceItsRosterHasRotted`, which failed without the fix. The script now exits with 0.
